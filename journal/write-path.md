# The write path: batching, and what the profiles showed

Area: speed. Kind: decision. State: current.

The first complete cluster took 994,000 small writes a second at 180,000 for each core-second (two nodes of each role, one
backup copy, closed loop, one run on a busy machine). Its profile was flat: no symbol above 7.4%. Event loops had 48% of the
samples, flushes and small merges 30%, heavy merges 10%, the log thread 7% and copies 6%.

The shares below are from single profiles on a machine that was busy with other work. They say where time went, not how
much faster the whole became; [the figures of 0.1.0](figures-of-0.1.0.md#against-the-baseline) have that.

## When to close a batch

A flush costs three syncs and several frames whatever its size.

| Rule | Outcome |
|---|---|
| At the end of each turn of the loop | Only reasoned: at moderate rates a turn holds one or two writes. |
| Wait 30 µs for each write in the last flush, up to 2 ms | Built first. It only takes hold above 33,000 writes/s a node. At 20,000 a second the servers used 2.5 to 3.5 cores, nearly all on syncs of a few writes. |
| A steeper slope | Only reasoned: fifty unpipelined clients would all wait for company that can't come, since each is waiting for its reply. |
| Wait for the commit in flight; under a steady stream wait up to 4 ms | Chosen. A lone write waits for nothing, and a closed loop only for its own commit. |

## What was removed

| Cost | Share before | Change |
|---|---|---|
| Copying the unconsumed tail of socket input | 2.5% | I guessed that new buffers were being cleared, and changed the allocation, to no effect. The disassembly showed a byte loop: g++ 12's `std::ranges::copy` does not become `memmove` there. |
| A hash-table entry for each pipelined write, to order it against reads | 3.2% | Writes enter their lanes only when another kind of command follows. About 0.8% is left. |
| Copying each record into each follower's frame | part of `memmove`'s 7.4% | Frames share the records. `memmove` stayed at 5 to 7%: the rest is copies into cold memory, for the log and the memtable. |
| Cache misses while sorting a memtable | 10.4% | Prefetches; 4 to 8% in later profiles. |
| Reading old segments back | 4.9%, in one profile | Sparse segments were emptied once half the log was dead. But shards are handed over in turn, so half is the steady state. Now two thirds. |

## A replay must not stall live writes

After a failover a node replays the log of its new shards as fast as the disk gives it. By reading the code, that could
fill the memtables, which stops admission for every shard, and fill the cache of fresh records, which puts healthy shards
into replay too. A replay now stops at seven eighths of the memtable budget and gets half of that cache. Three trials
before and after were too noisy to show a difference.

Removing one of three write nodes at 200,000 writes/s still gave pauses of 249 and 259 ms. The suspect was that all 64 shards
change epoch at once, but a trace put each change at 15 to 35 ms. The long pause came two seconds later, as the replays ended:
a backup had answered their reads, so their memtables were not indexed, and the first reads indexed them all in turns of 30
to 40 ms. A replaying top now indexes as it goes, and the longest request around the removal took 96 ms (one run).
