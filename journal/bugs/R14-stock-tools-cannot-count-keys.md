# R14. Stock tools could not count a node's keys

Area: scans. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. With 1.2 million keys on a node, `DBSIZE` gave `-ERR`, and `redis-cli --cluster info`
printed only that error.

**Cause.** No count of keys is kept, since a plain write does not look at what it replaces. `DBSIZE` counted by scanning, and gave up at a million to bound its work.

**Fix.** It counts them all, in [steps](S4-one-big-scan-gets-a-node-failed-over.md). Its work is bounded in another way: a node runs one count at a time, and all who ask
during it share the next (`resp/commands/census.h`), which therefore sees their writes. Without that, a monitor that timed out and asked again would pile up walks, because a client that has
closed its connection looks like one that has only finished sending. Keys are counted by shard, so one that leaves during a long count, or leaves and returns, is not counted in part or twice.

**Tests.** `test_more_than_a_million_keys_are_counted_and_scanned_at_once`, `Scans.ClientsThatAskForTheSizeTogetherShareACountThatSeesTheirWrites` and
`AShardThatLeavesDuringACountIsNotInIt`. The first case passes, with `redis-cli --cluster info`.

**Cost.** The time grows with the keys, and a call may wait for two counts. On a node with billions of keys that is minutes.

**Considered and dropped.** An estimate from the runs' sizes would be instant. But a key that is overwritten counts once in each run that has it, so for meters the estimate could be several times
too high, and no tool would say that it was an estimate. For the same reason `INFO` still has no section for keys.
