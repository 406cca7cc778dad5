# S6. Conditional writes over large deep values take gigabytes on every holder

Area: speed. Kind: bug. State: fixed.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. A pipeline of 12 kB, with 200 `SET IFEQ` on deep values of 16 MiB, took 1 to 2.3 GiB on each
holder. Sent one by one, they stay within the formula. This is the half of S6 that concerns the deep levels; the other
concerns values in the top.

**Cause.** The owner starts all of a pipeline's lookups at once (`src/shard/write/write_queue.cc`), and holders have no
budget for reads under way (S5).

**Fix.** This is the design that the other bugs of unbounded reads share. Nobody knows the size of an answer before its keys are found, so nothing can
be reserved for it. But a table holds each value's size beside its key.

- A query names its *room* (`src/store/room.h`): 8 KiB for each key at first, and 256 KiB for a batch. A search leaves values that don't fit unread, and
  marks their rows as withheld. The asker then knows exactly what it needs, and asks again.
- A conditional write asks again only when it is first in its lane. So a pipeline finds all its small values in one round trip, and reads large ones one at a time.
- `ByteBudget` is a line of reservations with deadlines. An owner or backup reserves a large room from 64 MiB, and so does the holder.
- Each read has an id, and a holder does not begin one that is under way. Before, a slow read was run again every 200 ms.

Two more places had no bound, and were found by reading. A pipeline that compares one *uncommitted* value of 16 MiB copied it once for each write, all in one turn of the loop;
deciding now pauses after 16 MiB. And a commit copied its value once for each write that waited for that key; they now share one copy.

**What was considered.** Reserving the worst case, 16 MiB for a key, would leave room for four reads at a time. Growing a reservation during the search
needs a lock, and deadlocks when all searches are half done. Small rooms are not reserved on the asker at all, since the reads of one
unreachable shard would then use up the budget and starve every other shard.

**Test.** `LargeReads.APipelineOfConditionalWritesReadsEachValueOnceAndOneAtATime`, `ManyConnectionsShareOneBudgetAndAreRefusedInTime` and
`WritesThatEachCompareOneUncommittedValueAreSpreadOverTurns`; `Reads.ASlowReadIsRunOnceOnEachHolder`; `Budgets.*`. On real processes,
`test_requests_at_the_limits_over_deep_values` in `tests/ops/test_memory.py`.

With 32 MiB of memtables, 200 connections that each compared two values of 16 MiB, or eight that each fetched 64 MiB in one `MGET`, took no holder past 254 MiB, and the
owner to 525 MiB. No node was found down. One thing remains: 16 connections that kept sending `EXISTS` of 65,536 deep keys, on a machine that was overloaded already, made a `PING` wait 0.3 s, and the
owner's shard was moved in order. The likely cause is that its loop counted as slow, since a node's load is measured in requests and not in keys.

**Cost.** A value over 256 KiB, or one of a batch whose values pass that, takes a second round trip. The effect on throughput was not measured. Many connections that
all need large values can now get `-OVERLOADED`, where they used to exhaust the memory. Queries, rows and answers have new last fields, which 0.2.0 ignores: a holder of that
release is as unbounded as before.
