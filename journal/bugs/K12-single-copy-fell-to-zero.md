# K12. `single_copy` was 0 when it mattered most

Area: control. Kind: bug. State: fixed.

**Found by** a model checking the documents against the program.

**How it showed.** With the only backup dead, `single_copy` was 8. With a write node dead as well it was 0, so the alert cleared as things got worse.

**Cause.** Shards that did not serve were left out of `single_copy` and `zone_exposed`.

**Fix.** [The one count of copies](D2-healthy-with-a-holder-down.md) takes every shard, from its owner's last report less the processes that are gone, and covers the log too. If a keeper is gone and the owner has not spoken since,
the newest data may be on one machine, and the shard is counted.

**Test.** `TwoHolders.ShardsThatDoNotServeAreCountedToo`.

**Cost.** A new leader counts a shard as `single_copy` until its owner reports, and so does a cluster that has yet to be created.
