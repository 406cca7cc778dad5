# ZA3: An unused cluster refuses a restore after a salvage that lost nothing

**Found by** a model acting as tester, on real processes. **Open.**

**How it shows.** All nodes but one of a new cluster restarted, and a plain `salvage` freed its shards. `restore`, also with `--follow`, then said that a salvage had emptied shard 0. The way round is to create the cluster anew.

**Cause.** The second fix of [XO3](XO3-a-restore-refilled-a-lost-shard.md) refuses a salvaged shard with no origin, even if no other shard is open. A shard counts as salvaged unless its `Descent` includes the version in which its restore began. An unused shard has no such version, so any salvage counts.

**What was tried.** Nothing. To undo that fix would let a restore bring deleted keys back in a cluster that has lost all its shards, which is worse. A fix needs the manifest to say that no salvage has ever accepted a loss.

**Test.** The expected failure `AnUnusedClusterIsSalvagedWithNoLoss`.
