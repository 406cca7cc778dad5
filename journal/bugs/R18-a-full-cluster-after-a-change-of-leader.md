# R18. A full cluster could not delete its way out after a change of leader

Area: storage. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. The only merge node filled up, died, and returned while the controller restarted. It got no
shard. Every key was deleted, and 30 s later all writes still got "full; delete keys".

**Cause.** A full node takes only shards that it held before, and only the leader's memory said which those were.

**Fix.** A full merge node or backup reports the shards whose files it has and whose placements leave it out. Letting any full node take any shard would have been
simpler, but two full nodes would then get each other's shards, with no room to copy them.

**Test.** `OneOfEachRole.AFullMergeNodeGetsItsShardsBackFromANewLeader`.

**Cost.** One field at the end of a node's report, which is empty unless the disk is full.
