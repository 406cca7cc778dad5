# What the top costs on the rollout mix

Area: speed. Kind: decision. State: current.

Every write passes through three tops: the owner's and two backups'. Its floor in each is one copy, one cache miss for an index and a
share of one sort, about 150 ns, and no disk bytes, since the log already has it. A profile of release 0.1.0's top under the mix gave
about 900 ns on a backup. Nearly all of its files reached the disk, too.

All figures are from a machine that was also compiling, so compare only within a table. The clusters had two write nodes, a merge node, two backups,
64 shards and default settings, on 8 cores.

## Files that need not reach the disk

A file of the top was written back at an age of 8 s, to forestall the kernel's bursts ([pauses](pauses.md)). That is free at 2 million writes/s, where files die sooner.
At an ordinary load they live up to 30 s, uncompressed, on three machines.

| Option | Why not |
|---|---|
| Keep the whole top in memory | Reasoned. A backup would need 1 to 3 GiB that it could never give back, as it can page cache. |
| Compress these files | Reasoned. It halves the bytes and adds about 80 ns to each of three copies. |
| **Ask the kernel how long it would wait** | Chosen. `/proc` gives the age and the count of dirty pages at which it starts. |

| 198,000 writes/s for 60 s, one run each | Disk bytes for each user byte | Cores |
|---|---|---|
| Written back at 8 s, with no reuse of files and no filters in memory | 3.40 | 2.50 |
| All three changes | 2.45 | 2.27 |

Only the write-back affects the bytes. A second pair of runs of 15 s used 2.61 cores each, so the difference in cores is within the noise. That pair also gave 3.14 against
0.92 bytes, which is less than the log alone: a short window counts the removal of files that were dirtied before it began.

This machine's kernel waits for 10 minutes. With the usual 30 s, a top's oldest files are still written. The kernel also shares its threshold among disks by
their recent write-back, which is the likely cause of the early bursts in [pauses](pauses.md). A trickle of 1 MiB every 2 s is meant to keep that share. That is reasoned, and was not
tried with several disks.

## Making files

`open` took 4% of all CPU, in ext4's search for an inode: with no journal it passes over each one that was lately freed. New files of the top now go
over dropped ones, through the spares that the deep files already had. The kernel counts a file's age from its first content, so a file is reused only for a
quarter of the kernel's expiry. The samples in `recently_deleted` on a backup's flush threads went from 1.2% to 0.7% of that node. At 4,096 shards, where it was 15%,
the change was not measured by itself.

Packing many shards' runs into one file would make still fewer. It was not built: a pack lives as long as its longest-lived run, and so would reach the disk.

## The index and the sort

`memtable_bench`, small values, nanoseconds a write, two alternating runs. About 55 of each figure is the benchmark making keys.

| | Before | After |
|---|---|---|
| The sort, on a worker | 132, 146 | 64, 83 |
| On the loop | 160, 168 | 133, 162 |

- The sort reads each key once, into a dense copy. It ranks by the bits that vary, not the bytes, so a meter's key fits 64 bits, and sorts those by radix.
- The index's cells point straight at entries, which takes one cache miss from each overwrite and each hit. It also takes about half the memory.
- A wide scan's sorted view took new writes in by comparing every key, 23% of an owner's CPU when every `RANGE` used it. It now gallops past the old ones.
- Each run keeps one filter in memory. A read of one key had searched each run's root, and taken the block cache's lock three times, only to learn that the run lacked it. This was not measured by itself.

## What failed

Reads come every ten writes on an owner, so the index takes writes in small groups, whose cache misses hardly overlap. We expected to halve its cost by hashing each batch
as it arrives, and entering 64 at a time ([patch](patches/staged-index.patch), against d10d4c5). In 10 s at 231,000 writes/s its samples went from 359 to 389 on an owner, and from 388 to 491 on
a backup. Each entry is then fetched and parsed twice, which costs more than the overlap saves.

## What is left

A backup's top costs about 400 ns a write. The sort and the table could go only if backups kept an index of unsorted files in memory, which we put at 90 to 220 MB, with a second way to answer every read.
