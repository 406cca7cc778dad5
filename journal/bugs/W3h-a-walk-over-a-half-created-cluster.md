# W3h. A walk over a half-created cluster missed keys

Area: scans. Kind: bug. State: fixed.

**Found by** the simulator's walker, in seed 52000404 of that day's code.

**How it showed.** A backup whose map was from the middle of the creation listed only the slots of one write node. A walk over that node ended normally, without 23 of 47 keys.

**Cause.** A node lists the shards that have moved lately, for clients whose map is old. A shard's first epoch does not count as a move, or every walk in a cluster's first hour would repeat every key. So nobody spoke for the shards that the old map left out.

**Fix.** A node lists no slots while its map has a shard that is still opening for the first time.

**Test.** `Topologies.NoSlotIsListedUntilEveryShardOfANewClusterIsOpen`. It was not shown on real processes. **Cost.** Clients get their first map a few milliseconds later.

**What is left.** With 4,096 shards, a node that is asked between two batches of proposals still lists only some slots: 61 of about 1,900 answers during one creation. No walk can miss a key by it any more, since every node's `SCAN` now lists every shard.
