# What overwrites of large values cost

Area: storage. Kind: decision. State: current.

## The problem

Nearly all bytes of the *history* mix are blocks of 1 to 64 KiB. In steady overwrites a user byte cost over 5 bytes of disk, and three compressed copies are 1.56.
The goals were 3.5 bytes of disk and 3.2 of network, files of at most 1.5 times the live data, three times Valkey's writes for each core, and a rate that only the disk limits.

## Method

`benchmarks/large_values.py`: two nodes of each role, 16 shards, 1.5 or 2 GB of data and a turnover in 8 to 10 s. The third turnover is measured, and every key is read back.
All figures are single runs on a busy machine. Byte counts repeated within 3%, but the CPU of like runs went from 37 to 49 µs a write.

| Pattern | Which block is overwritten |
|---|---|
| even | Any |
| uneven | Four writes in five go to a tenth of the meters |
| ring | A random meter's oldest |
| uneven ring | A meter's oldest, and half of the writes go to a tenth of the meters. It was first run after the policy was fixed |

Two traps: a short closed loop showed 3.84 bytes, because it left its deep work undone and the files at 2.7 times the data. And a generator that goes on from an earlier run first reads every key, which showed as 0.6 bytes of network.

## Where it went

Even overwrites, before this work (275dab6).

| Disk, 5.74 bytes | | Network, 2.23 bytes | | CPU, 42 µs a write | |
|---|---|---|---|---|---|
| Three logs | 1.66 | Log to the standby | 0.54 | Write nodes' loops | 13.4 |
| Hand-offs on three holders | 1.50 | Log to two backups | 1.08 | Their log, offer and copy threads | 4.3 |
| Values moved by reclaims | 2.39 | Hand-off to the merge node | 0.49 | Backups writing files | 11.1 |
| Tables written by merges | 0.11 | Tables to the backups | 0.11 | Backups' loops and logs | 5.7 |
| The rest | 0.09 | | | Merge nodes | 7.9 |

The network's goal had been met by [rebuilt values](rebuilt-values.md).

## What placement can and can't do

Under even overwrites no value is likelier to die than another, so no placement helps. With files of `s` times the live data, a file is at best reclaimed at a live share `u = exp(-s(1 - u))`, and
each byte is written `1 / (1 - u)` times: 2.7 at 1.25, and 1.7 at 1.5. With the logs that is at least 4.2 bytes at 1.5. **So three logs and three holders can't reach 3.5 on that pattern.**

For the others we wrote [a model](patches/reclaim-model.patch) of one shard. It gives the times that a value is written, at equal mean space of 1.25.

| Files are ranked by | New files | Even | Ring | Nine tenths on a tenth | A smooth skew | Uneven ring |
|---|---|---|---|---|---|---|
| Dead share ([before](patches/deadest-first.patch)) | One | 2.72 | 1.20 | 3.32 | 2.89 | 2.36 |
| Dead share | By death rate | 2.72 | 1.20 | 2.37 | 2.88 | 2.35 |
| The values' age, as in the first log-structured file system | By death rate | 3.43 | 1.21 | 2.39 | 4.03 | 3.34 |
| Dead for each live byte, times the root of the file's age | By death rate | 2.72 | 1.20 | 1.74 | 2.81 | 1.99 |
| The same, times the file's age | One | 2.72 | 1.21 | 2.13 | 2.88 | 2.17 |
| The same (kept) | By death rate | 2.72 | 1.21 | 1.66 | 2.81 | 2.09 |

We had expected the separate files to be the gain, but the ranking gives more. The classic rule is worse than none on even traffic, since an old value is no likelier to last.
A smooth skew gains almost nothing. At a space of 1.42 the kept rule loses 4% on the uneven ring, whose old values are the next to die.

The real policy had two more faults. It weighed each run alone, so young runs were reclaimed while their values were still dying. And it took any file that was half dead, needed or not.
Without that second rule, a shard with 1% of large values rewrote 5.5 bytes for each in the simulator, against 4.3. Measuring dead values against live values, and not against tables too, brought that to 3.7.

## On real processes

Disk bytes for each user byte, and the mean of the files against the live data.

| | Even | Uneven | Ring | Uneven ring |
|---|---|---|---|---|
| Before | 5.74, 5.73; 1.54, 1.50 | 5.05; 1.45 | 3.85; 1.38 | 5.22; 1.58 |
| By age | 5.68 to 5.85; 1.43 to 1.55 | 4.47; 1.44 | 3.72; 1.39 | 4.95; 1.49 |
| And `garbage_percent=40` | 4.66; 1.57 | 3.80; 1.52 | 3.41; 1.50 | 4.66; 1.54 |

At this pace the files include spares and merges under way, which would be nothing if the data turned over in days. The simulator pauses between hand-offs, and has means of 1.21 by default and 1.44 at 50.

**The disk's goal is missed by default, and is met only by a ring at 40.** The default stays at 25, because the manual has promised that garbage is reclaimed from there, and holders are sized by it.

A file's age is a new field of the manifest, which release 0.3.0 drops. A holder compares manifests of one version, and would have taken that for a different history. So equality leaves the age out.

One cost shows only at real size, and is from arithmetic. A shard of 4 GB has a table of 70 MB, and wrote it again for each 280 MB that it moved: about 0.8 bytes for each user byte, where the benchmark has 0.11. A slice is now up to twelve tables.

## Other ways

| Option | Result |
|---|---|
| Punch holes where values have died, and move nothing | It would come to about 3.3 bytes. But in a small test a hole took 463 µs, 65 of them CPU, on ext4 with `discard`. Writing a value again took 12 and 6. Files would also stop being immutable. Not built |
| Send values straight to the holders, and log pointers | [Built before](patches/after-0.2.0-speed-work.patch). Its packs added a second level of garbage. With an extent for each shard it might reach 3.0 at a space of 1.42, and we know no other way to the goal |
| Write files in aligned pieces of 256 KiB (kept) | In a small test, 0.51, 0.57 and 0.80 ns a byte against 0.92, 0.75 and 0.95. Over a cold spare, each unaligned write had also read a block first. In the cluster the gain was within the noise |
| [Write deep files past the page cache](patches/direct-deep-writes.patch) | Cheaper again in the small test. In the cluster the holders' file threads took 18.5 µs a write against 15.4, probably as reclaims then read from the disk. Another run fell behind. Not kept |
| Start all of a rebuild's cold reads before waiting for one (kept) | Not measured |

## CPU and rate

**The goal for CPU is missed.** At 57,000 writes a second, Tercet made 23,600 for each core-second and Valkey 24,400, with a p99 of 52 ms against 1,278. Valkey kept two copies, and wrote 2.05 bytes, so it
hardly rewrote its log in those 10 s. That favours it, as does the fixed rate, and the earlier 1.7 times came from a closed loop with fewer blocks. The profile has no peak: compression is 6%, and the page cache about a fifth.

We looked for what kept the servers to 3 of 16 cores, and found no lock or queue. At 5.7 bytes for each, 57,000 writes a second are 1,150 MB/s, and a closed loop got 1,300 MB/s from this disk.
On a file system in memory the same cluster took 108,000 and 125,000. In the second run debt never slowed it, and the two owners' loops were running or waiting for a core 93% of the time. So the disk is the limit, and then the number of write nodes.

## One value's way

We later counted what happens to one large value over all roles, with two nodes of each. The counts are from the code. The shares are from one profile on a **busy** machine, of
`large_values.py --patterns even --gigabytes 1 --seconds 5 --shards 2 --flat-out --set top_bytes=64MiB --set debt_limit_bytes=400MiB`, which took 30 µs a write and left much of its deep work undone.

| Work | Times | Share of all CPU |
|---|---|---|
| Through a socket | Five: from the client, to three followers, to the merge node. Two more if the backups pull it | About 23% |
| Written through the page cache, written back and removed | Four: the owner's offer and three holders. Three more for each move | About 19% |
| **Backups finding it in their memtables** | Two | **11%** |
| Compressed | Once, by the owner. No write path expands it | 7% |
| Copied in the process | Five on the owner's loop, two on each follower's, one for each file that is made of values | 6% |
| Hashed | About fifteen: the record on four nodes, three logs' sectors, and each file's pointer and content | About 5% |
| Read from a file | Once for the hand-off, and three times for each move | 4% |
| Page faults | None in the steady state | About 1% |

So a value was already compressed once, and to hash it once would save 4% at most. The one item that had no reason to be there was the third. For each value file, a backup walked all of the shard's memtables,
with a cache miss for each entry, and sorted the large ones by key. In debt the top holds several hand-offs, and a hand-off has several files. Now it walks only the run's stretch of the log,
takes sixteen batches in turns so that the misses overlap, and sorts hashes.

| One run each, one after the other | Backups' copy threads, µs a write | All roles | Writes per core-second |
|---|---|---|---|
| Before | 10.6, and 8.4 in an earlier run | 33.6; 30.5 | 30,400; 32,000 |
| After | 4.8 | 26.5 | 38,200 |

At a fixed rate with small tops the walk was under 1%, so expect no gain there. That profile has other peaks, which come from the model's size: opening, syncing, renaming and removing small files took about a fifth.

In the closed loop the backups also pull 0.6 to 1.0 bytes for each user byte, and not 0.11. We guessed at merges that span a backup's runs and its top, and gave rebuilds both, which changed nothing.
A trace showed hand-offs with several value files, as from an owner that has flushed in debt. The older files have dead values, which no pointer names, and the doubling strides then pull nearly all of them.
Asking for many gaps at once might save 7% of the CPU in that state. **Three times Valkey is still far off**, and needs fewer passes through sockets and the page cache, not cheaper ones.
