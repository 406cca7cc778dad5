# O4. Shards that were stuck on their files counted as serving

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** With both holders lost and replaced, status listed 8 shards as stuck and every read was refused. Yet `/health` answered 200, and `TercetShardsNotServing` never fired.

**Cause.** `serving` meant only that the owner's log was open.

**Fix.** A shard that waits for files or log does not serve. A lead from the tests of the log had the same cause: with two members and one full disk, half the shards counted as serving though none
could commit. The count now asks `CanCommit`, the rule by which placement decides on haste, which also knows that a commit needs two zones.

**Test.** `TwoHolders.ShardsThatAreStuckOnTheirFilesDoNotServe`, `TwoMembers.NoShardServesWhileOneDiskIsFull`.

**Cost.** None.
