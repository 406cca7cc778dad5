# LD4. `DBSIZE` at a node left out a shard that arrived during the count

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing reads, from reading.

**How it showed.** In a test of the front end, a node that ended up with all 100 keys answered 75. It was not tried on real processes.

**Cause.** The count passed over the shards once, in order. Their old owner drops a shard that leaves during its count, so neither node counted it.

**Fix.** Before it answers, the count goes back for each shard that is here and that it has not read. It reads none twice, so it ends.

**Cost.** Four bytes a shard while a count runs.

**Test.** `Scans.AShardThatArrivesDuringACountIsInIt`.

**Seen to fail** at a999a71e in a build in which the walk makes no second pass.
