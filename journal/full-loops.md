# Why seven write nodes stop short of 2 million writes a second

Area: speed. Kind: decision. State: current.

**Problem.** With 1,024 shards, seven write nodes, two merge nodes and four backups stuck at 1.5 to 1.7 million writes a second in five runs of six, on 10 of 16 cores. A write cost the write nodes 4.4 to 4.7 µs,
against 2.6 with three nodes and 64 shards. We guessed that a backlog makes writes dearer.

**Result.** That guess was wrong. The write nodes' loops are full, and the first scans across shards made it worse. The scans are mended. **The loops are as full as they were, and the goal is not met.**

All figures are from a **very busy** virtual machine, with a load of 35 to 190 on 32 cores, and runs of 7 to 24 s. One build's cost moved by half with the neighbours' work. So trust the counts, and the pairs that ran side by side.
A later run on a machine of its own was void, since that machine's host was oversubscribed.

## The causes, one at a time

These are single runs of the rollout mix. CPU is in microseconds a write.

| Write, merge and backup nodes | Shards | Load | Write nodes | Backups |
|---|---|---|---|---|
| 3, 1, 2 | 64 | 700,000/s | 3.8 | 1.4 |
| 3, 1, 2 | 1,024 | 700,000/s | 4.3 | 2.1 |
| 7, 2, 4 | 1,024 | 700,000/s | 6.1 | 2.1 |
| 3, 1, 2 | 1,024 | A backlog from the first second | 4.8 | 2.2 |
| 3, 1, 2 | 512 | 860,000/s, which is the goal's rate for each node | 3.4; 3.5 | 1.4; 1.5 |
| 2, 1, 2 | 256 | A backlog after three calm seconds | 2.7 | 1.5 |
| 2, 1, 2 | 256 | The same without `RANGE` | 2.5 | 1.4 |

- **Nodes cost more than shards.** Each further loop has its own packets and wake-ups. From three nodes to seven, the loops' time in the kernel rose from 1.1 to 2.3 µs.
- **A backlog alone makes writes no dearer.** The last two rows are the cheapest, though they also have the fewest nodes and keys.
- **At the goal's rate every loop is 90% busy.** The loops were within 3% of each other, so no hot shard or node is the limit. The longer run had a read p99 of 147 ms, like the stuck runs' 130.
- **The generator** takes about 4 µs a write, which is 8 of its 16 cores at the goal.
- **Half of what shards add on backups is the copying of small files.** Half of that again was ext4's search for a free inode, which may be peculiar to this disk.

Of a loop's 3.1 µs at the goal's rate, sending takes 0.53, and receiving 0.40, over half of it for bare ACKs. LZ4 takes 0.28 and copies 0.17. Nothing else is above 0.07.

## The directory's listing starved

Until [the directory](scan-cut.md#the-directory) has listed a shard, every scan across shards searches that shard whole. The listing waited in one line with those searches. With 1,024 shards it took 3 s at a rate that
the cluster could hold. Under a backlog it made 64 shards a second, and scans pinned 5,000 pieces a second. A restart or a failover begins a listing too.

Now the listing has a line of its own, and the scans that follow the first one wait for it. Three pairs ran in turns for 8 s, at 600,000 writes and about 50 scans a second.

| | Before | After |
|---|---|---|
| Pieces pinned on owners in a second; about 330 if all shards were listed | 2,806; 1,922; 1,542 | 482; 449; 668 |
| Write nodes | 4.86; 4.30; 4.13 | 4.03; 4.15; 3.96 |
| Backups | 2.27; 1.96; 2.00 | 1.56; 1.78; 1.71 |

The two parts were not timed apart. The wait ends two thirds of `request_timeout` after the listing began. A bound for each scan would have slowed every page of an export while a large node is listed.
The price is that reads behind a waiting scan, in its connection, wait too.

Only one of the stuck runs had the scans of over a second that mark this state. In the others it can at most have begun the backlog.

## A cut's look through each batch

While a cut stands, each batch that commits is walked for keys in its range, with one cache miss after another. Prefetching the batch took that from 32 and 36 ns a write to 5 and 15.
The later build of those two pairs also had a change to huge pages, so some of the gain may not be this one's.

## Not kept: a thread that sends

Six cores were idle, so [a patch](patches/sender-thread.patch) gives a full loop's output to another thread. The loop takes back what is still unsent at its next flush. It does not cover TLS.
Six pairs ran side by side on twelve cores, with two write nodes and 256 shards. CPU is in nanoseconds a write.

| Load | Write loops, without | With | Write nodes and backups in all |
|---|---|---|---|
| 600,000/s | 2,537; 2,487; 2,361 | 2,342; 2,317; 2,236 | 3, 3 and 5% more |
| Closed loop | 2,473; 2,562; 2,367 | 2,258; 2,425; 2,093 | 1, 5 and 0% more |

The closed loops made 2, 4 and 9% more writes. At the fixed rate the write p99 was worse in all three pairs. Runs in turns had first suggested that loops gain 15 to 20%, which the pairs did not bear out.
No core was idle here, and an idle core is the whole point, so it deserves a quiet machine. But an eighth write node adds a seventh to the loops' time, with no new code.

## Not built

| Idea | Why not |
|---|---|
| One compressed block for shards with the same members | At the goal's rate a record already holds about 20 writes. |
| Larger batches under a backlog | They grow by themselves: a node flushes 100 times a second at the goal's rate, and 50 under a backlog. |
| LZ4 on a second thread during a flush | We estimate 6% of the loop, for more CPU in all. |
