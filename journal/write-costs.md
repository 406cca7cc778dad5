# What is left in the cost and the tail of a write

Area: speed. Kind: decision. State: current.

**Problem.** On an idle machine a write of the rollout mix cost 4.4 µs over all roles, and three times Valkey's rate needs 3.6. The closed loop made a million writes a second, at a p99 of 29 to 58 ms.

**Result.** The changes took about 0.2 µs out of the profiles. Seven larger ideas gained nothing that we could show. **These steps alone reach neither goal, and the tail is as it was.**

All figures are from a **busy** virtual machine, with a load of 40 to 130 on 32 cores. Pairs ran side by side on eight cores for 7 s, with 2 million keys, which are overwritten more often than the manual's 10 million.
CPU is in nanoseconds a write. Latencies from such a machine say little.

## The budget

This is one profile of three write nodes, a merge node and two backups, at 895,000 writes a second. The prototype was a throwaway program with real sockets and logs, but no merge nodes, epochs or scans across shards.

| Stage | Before these steps | The prototype |
|---|---|---|
| Owners' loops: kernel | 945 | 440 |
| Owners' loops: LZ4 and copies | 340 | 296 |
| Owners' loops: the rest, of which the index is about 160 | 1,420 | 260 |
| Backups' loops: kernel | 360 | 279 |
| Backups' loops: the rest, of which the index is about 250 | 780 | 428 |
| Log threads | 255 | 129 |
| Other workers | 380 | 254 |
| The merge node | 400 | None |
| **All** | **4,870** | **2,086** |

No single stage is the gap. One run each on one cluster gave 3,140 for plain `SET`, 3,530 for all kinds of write with their lookups, 4,110 for `SET` with four reads in a hundred, and 5,310 for the whole mix.

## What was kept

| Step | What was counted | Before | After |
|---|---|---|---|
| The index compares no keys at a write | Samples in the index and the memtable, on three nodes, in one pair | 501 | 384 |
| jemalloc trims a thread's cache after 4 MiB, not 64 KiB | Samples in the allocator, in one pair, with 8 MiB | 252 | 198 |
| A sort reads each key once, and sizes its arrays ahead | The sort alone, three times in turn | 77, 66, 77 | 40, 61, 40 |
| The same, with keys of 53 bytes | | 145, 99, 141 | 81, 90, 67 |
| Uncommitted hashes are searched four at a time | Its samples, in the first pair | 26 | 20 |
| The directory of tags copies no strings | Likewise | 37 | 35 |

The first row includes reading an entry's length with no branch. All but the sort together took 1.8, 5.3, 3.4 and 1.7% less CPU in the four pairs that held their rate.
In five more pairs the machine stalled and both clusters fell behind; those ranged from 10% less to 15% more. The largest process was up to 11% larger.

**The index.** Two fifths of its time went on fetching the key that a write overwrites, only to confirm that it was the same key. Now a write takes the cell of whatever has its 31 bits of hash, and is appended to an array.
A read compares keys anyway. If it finds another, it goes through that array once and gives each key with that hash a cell of its own. So answers stay exact.

The price is 12 bytes for each entry, where it was 12 for each key with a tag. And a tag's list now holds overwritten entries until a scan drops them, which took scans of a tag from 24 to 81 ns a write. That is counted above.
The first scan of a tag that fills a whole memtable walks all of it on the loop.

We did not put uncommitted writes in this index, as the prototype did. All that it would still remove is the 20 ns above and one copy of about 10.

## What was not kept

[One patch](patches/write-cost-trials.patch) has the programs for the first three rows.

| Idea | Outcome |
|---|---|
| An LZ4 encoder that picks a quarter of the positions by their content, with SSE, and probes only those | We expected 90 ns. It took 241 against LZ4's 158 on the generator's values, and 338 against 234 on JSON, with 3 to 11% more bytes. It won only on prose. |
| An index that trusts 96 bits of hash | With the copy, 82 ns against 116. But its table is twice as large, and it is only almost exact. |
| The log's buffer in one huge page | A write of 192 KiB and its sync took 145 µs of CPU against 168, which is about 30 ns a write. It needs a new call in `Runtime`, and is still worth building. `O_DSYNC` gained nothing on reused files. |
| The whole heap in huge pages | 2%, 0%, 2% and -3% more CPU in four pairs. The index gained a third, and faults took it back. Runs this short are mostly growth. |
| [A flush at every beat, with two in flight](patches/two-flushes-in-flight.patch) | The median write took 9 and 21% less time, for 3 and 7% more CPU. |
| Replies only once a whole flush has committed, in the same patch | -1% and 5% more CPU |
| [Peers and workers first in each turn](patches/peers-first.patch), and their sends before the clients are read | 0 and 5% more writes in a closed loop. Looking at peers again every 0.7 ms gave 5% and -1%. |

The last three, and [direct writers at the beat](packets.md), deserve an idle machine. Here the loops waited for a core for a tenth to a fifth of the time.

## What sets the tail

We traced one run at 660,000 writes a second.

| Wait, ms | Median | 99th percentile |
|---|---|---|
| The write and the sync, on the log's thread | 0.8 | 6.0 |
| The same, as the loop sees it | 2.6 | 16 |
| From a flush until all of it has committed | 14 | 42 |
| The oldest write's wait for its flush | 12 | 29 |
| A lookup | 4.3 | 36 |
| A commit that a scan across shards holds, ten times a second | 7.3 | 35 |

With the logs in memory a commit still took 14.5 ms, so the disk is not the cause. By the code, a commit passes about four and a half turns of two loops, since a frame is answered only at the end of the turn that reads it.
A write waits for one commit before its flush, and for one after. Replies keep their order, so each lookup that misses a flush, and each held shard, delays nearly every connection of the node.

A single write node is bound by its loop, which took 2.2 µs a write of the mix. That allows about 460,000 a second, so 2 million need six write nodes or more.
