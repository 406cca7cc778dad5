# Tops that stay in memory

Area: storage. Kind: decision. State: current, with a smaller default.

The first sections are from the speed work that followed 0.2.0, which was [set aside](patches/after-0.2.0-speed-work.patch). The last tells of its port.

## The problem

Every write passed through three tops. Each sorted it and wrote it to an L0 file; the owner then read that back and wrote it again for the offer, and the backups threw theirs away when the
deep files came. On the rollout mix the flush threads were 16% of a backup's CPU and 9% of an owner's. With thousands of shards each flush was a tiny file. And under a stock kernel, which writes dirty pages back after 30 s,
many of those files reached the disk.

[An earlier entry](top-cost.md) turned down keeping the top in memory, because a backup "would need 1 to 3 GiB that it could never give back". We had missed that it needed that memory anyway: the files were
cheap only while they were dirty pages, which the kernel can't give back either without writing them.

## Options

| Option | |
|---|---|
| Index the log, and fetch a record for each read | [Built before](backup-top.md): reads were 2.6 to 12 times dearer. The log is written past the page cache, and a backup without a vote has none. |
| Write memtables out unsorted, and keep their index in memory | Reasoned. It saves the sort but keeps the file, the copy and the write-back. The index alone is about 450 MB on a backup that takes a million writes a second, and a meter's scan is one read of the file for each key. |
| Keep the compressed records in memory | Reasoned. It takes 40% less memory, but a meter's scan would expand 50 records. |
| **Keep the memtables until the hand-off, and flush only when memory is short** | Chosen. There is no new way to read, and the old one is the fallback. |

The old behaviour is still there with `--set memtable_bytes=256MiB`, so the two can be compared in one build.

## What it took

- **A backup does not know where its owner will cut.** Its one memtable would straddle the floor for ever. Freezing it at each hand-off would triple the mean memory. So a memtable keeps a few marks of log positions,
  and when the floor moves the backup copies the last few percent into a new one.
- **Largest first is the worst order for flushing.** The largest top is the next to be handed over. By a little arithmetic, a backup with 17% too little memory would flush 91% of all writes, each just before it is dropped. Now a top's size is discounted as it
  nears the end of its usual life, and `Top.ABackupThatIsALittleShortOfMemoryFlushesLittle` holds that to a third. Our first weight was the time left itself. Tops with no history then looked immortal and were flushed when tiny, which an old test caught.
- **The default budget follows the machine.** A fixed 4 GiB would kill small machines, and 256 MiB gains nothing. A budget that follows the free memory was considered, but a node's bound would then be no formula at all.
- **An offer takes at most 500,000 keys or 256 MiB,** which bounds the sort's memory. The next offer takes the rest.
- **A node that nobody reads leaves only 64 MiB unindexed.** We began with 256 MiB. The first second of reads after a bulk load then had a p99 of 100 to 500 ms, and that indexing is our guess at the cause.

## Page faults

Memory that is new to the guest cost 4.7 ms for each huge page on these virtual machines, and the loop took those faults while the tops grew: at the start of a surge, when it matters most. A worker now touches chunks ahead of it.
One write node and one backup, 256 shards, 150,000 writes a second for 15 s from nearly empty, side by side on a busy machine:

| Share of all samples spent clearing pages | On the loops | On workers |
|---|---|---|
| Before | 18.1% | 0 |
| A stock of touched chunks (kept) | 5.2% | 9.0% |
| And as much again handed back to the allocator, for the indexes | 6.2% | 14.4% |

The last failed because the allocator purged the holes, which split the huge pages.

## What it gained

Single runs on idle guests, with 16 server cores, four write nodes, two merge nodes, four backups, 10 million keys, and the usual 30 s for dirty pages. `benchmarks/stalls.py -- --rate 600k` gave the first two pairs, and
`benchmarks/compare.py --stores tercet --cases state --scale 0.4 --rate 600k` the third. Compare only within a pair: the first was on another guest.

| 600,000 writes a second | µs a write: write, backup, merge nodes | Disk bytes for each user byte | Write p99 | Largest process |
|---|---|---|---|---|
| The mix, 64 shards, before (ee9ffea) | 6.78, 3.00, 1.05 | 3.26 | 65.5 ms | 460 MiB |
| After, with [the pacer](hand-off-pace.md) and a few other changes (cca1292) | 5.89, 2.06, 0.77 | 2.96 | 22.8 ms | 2,779 MiB |
| The mix, 1,024 shards, `memtable_bytes=256MiB` (4245482) | 7.44, 4.37, 0.64 | 3.67 | 34.3 ms | 1,464 MiB |
| The same build with its default of 4 GiB | 6.76, 2.91, 0.94 | 2.71 | 28.4 ms | 2,676 MiB |
| Plain `SET`, release 0.1.0, 64 shards | 4.37, 2.26, 0.40 | 4.73; by the device 4.60 | 58.9 ms | 276 MiB |
| Plain `SET`, 4245482, 1,024 shards | 4.58, 2.07, 0.38 | 2.71; by the device 2.78 | 15.0 ms | 2,182 MiB |

The middle pair is this change by itself: a third of the backups' CPU and a quarter of the disk's bytes. Its first run was shorter and met fewer heavy merges. In both, the four owners' loops were full.

Plain `SET` writes 40% fewer bytes than 0.1.0. About 1.9 of the 2.8 are the three logs. The rest fell because the top's files are gone, and because with many shards a top is handed over about once a minute, so more writes are overwritten first.
That second gain needs keys that are written more than once a minute, and was not measured apart.

In the first pair the p99 of backups' reads rose from 9.6 to 18 ms. That run began while the tops still grew and predates the stock of chunks, which is our guess at the cause.

## What is left

The index is now the largest cost of a top, about 8% of a backup and 4% of an owner's loop. A third of that is comparing keys on an overwrite. Trusting a hash instead would, very rarely, make a scan miss a key, so we did not.
A restart replays what was in memory, which is now more: see [restarting in debt](restart-in-debt.md).

## The port

These are single runs on a busy machine, of a model at a quarter of the size, so that merges reach their steady state: two write nodes, a merge node, two backups, 8 shards, 1.25 million keys,
`top_bytes=256MiB`, `hand_off_after=8s`, and the rollout mix at 300,000 writes a second.

| Nanoseconds a write | Owners' flush threads | Backups' flush threads | Backups' copy threads | Largest process, MiB |
|---|---|---|---|---|
| Before, with a quarter of the old default | 439 | 531 | 220 | 174 |
| Tops in memory | 292 | 15 | 137 | 419 |

The loops cost more in that second run, and all roles together came out the same. Larger indexes miss the cache more often, but the machine's other load changed too. On an idle machine, at full size and for only 16 s,
the change alone took the closed loop from 187, 188 and 181 thousand writes a core-second to 157, 197 and 189. Disk bytes fell from 2.13 to 1.97, and the largest process grew from 420 to 2,260 MiB.
In so short a run the tops are still growing, and pay for fresh memory.

An owner whose offer has found no room now offers one memtable at a time, because a full disk keeps room for only one. The default no longer needs to know of a local cluster: it assumes eight nodes at least.

### Memory that went round the kernel

The thread that joins huge pages took 216 ns a write, long after the tops had stopped growing. Each hand-off freed more than the pool of chunks kept. The allocator gave some of that back, which split huge pages,
and they were joined again seconds later. A decay of 120 s in the allocator cut the cost to 64 ns, but no formula bounds what it then keeps. So the pool keeps those chunks instead, as far as `memtable_bytes` has room. That left 133 ns, in a run with far more load beside it. Indexes still come from the allocator.

### The sort

Half of the entries are overwritten, and the sort visited each of those at a random place to compare its key's length. Where all keys are as long, it now compares ranks alone, and it gathers the survivors in one loop.
It also takes a whole memtable in one pass. For memtables of 30 MiB that took it from 62 to 67 ns an entry down to 42 or 43. For 1 MiB it stayed at 27. Prefetching in groups of 16 did nothing for the merge of several memtables.

### Clients with no pipeline

The whole patch had made these 40% dearer. With 4,000 connections on a busy machine, a `SET` cost 22.8 and 22.6 µs before, and 23.9 and 19.9 with the pacers and tops in memory.
A later build, which also had other changes to the loops, took 23.8 and 25.4. Three quarters of each is the write nodes' loops.
