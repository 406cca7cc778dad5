# Flat rows for the log, and records that go out after their commit

Area: log. Kind: decision. State: current.

**Problem.** With thousands of shards a record holds one or two writes, so whatever is done for a record is done for each write. A record walked the shard's log, follower, reader, leader, two rings, a map
and a deque, and took up to four allocations. A backup got it before its commit, kept it, and applied it when the next one brought the commit position. By then it was cold.

All figures here are from a busy virtual machine, with a load of 30 to 80 on 32 cores. Two clusters ran side by side, each with three write nodes, two merge nodes and three backups, for 6 s after 3 s of warm-up.
CPU is that of the loops, from `schedstat`, in nanoseconds a write. Two figures mean two rounds, with the places swapped.

## Prefetching was the wrong cure

g++ had deleted many of our prefetches, since it sees no effect in one. We expected that `PrefetchLine`, which keeps them, would close most of the gap. It did not: the time moved into the prefetching functions, which then took
23% of a backup's loop. A prefetch that misses the TLB waits for its page walk. So what counts is how many pages a record touches.

## The steps

At 150,000 writes a second of the rollout mix:

| Step | Shards | Write nodes, before | After | Backups, before | After |
|---|---|---|---|---|---|
| Small records share a block, LZ4 keeps its table, and the store's next place is in a flat row | 4,096 | 11,344; 12,178 | 10,559; 11,514 | 5,413; 5,927 | 5,422; 5,846 |
| One row for each shard, records sent after their commit, and a hedge that learns | 4,096 | 10,737; 11,219 | 8,602; 9,489 | 5,506; 5,697 | 4,085; 4,324 |
| The same | 64 | 6,829 | 6,624 | 2,732 | 2,487 |

The three parts of the second step were not timed apart. Its later build also had the first version of [joining small pages](page-faults.md), so some of that gain may not be the log's.
It cut the backups' log threads from 690 and 567 to 366 and 338, and the hedges from 33 a second to 4.

Two copies of one build differed by up to 2.5%. Moving the applier's fields into its prefetched lines gained nothing beyond that.

An earlier attempt at late followers, in `patches/after-0.2.0-speed-work.patch`, came with 40% fewer writes for each core from unpipelined clients. With 4,000 such connections, a write cost 23.3 and 24.7 µs in all before these steps and
[the echo](one-echo.md), and 23.9 and 24.3 after.

With the owners' and the tops' work of the same day, 600,000 writes a second took 2.8 cores with 64 shards. With 4,096 they took 4.4, and the three loops were full at 577,000. At 450,000 it was 3.4 against 4.7.
**So the goal of 1.3 times is missed, at 1.4 to 1.6.** About half of the gap is outside the loops, in workers and merge nodes, which have a file for each shard to hand over.

## One row, not a second path

A fast path beside `Leader` and `Follower` would have had its own copy of the positions, and rules for handing them back and forth. So the row is the only copy. Every record of an owner goes through the sequencer, whatever its kind.
A follower has two ways in, and the short one takes only the next record of writes in an epoch that is not sealed. A seal closes it by clearing one byte of the row.
The invariants of the row are checked in release builds, since the line is in the cache anyway.

Late records need no new version: a record has always travelled with a commit position, which may now be its own index. The third member still acknowledges each one, because status counts the log's copies, but does so at the slow beat.
Marks are told after each sync, as before. The price is that the third copy is made later, by one commit and up to one more slow beat.

## The hedge

Nothing else now gives the third member an uncommitted record, so every record is watched, where one for each partner was. A fixed 3 ms was passed all the time on a full loop, and would be on a long link. The limit is now
three times the median. An overloaded owner still hedged 16 times a second, because its own turns took longer than the limit while the answers lay unread. Time by which its look is late no longer counts.

## Turned down

| Option | Why not |
|---|---|
| A shorter record header | About 20 bytes a record, and a new format of the log. Headers and checksums were 2% of a loop. |
| Allocating a new segment's blocks ahead | A write of 160 KiB and its sync took 228 and 230 µs of CPU, against 265 and 227 for a growing file. Reused files take 183 and 207. |
| Plain bytes for backups' questions | In the rollout mix there is one for every 80 writes. It may pay for loads that mostly read from backups. |
