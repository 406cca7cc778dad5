# O3. Status said `Healthy` and "fully copied" while no copy of the files was up

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** With the only backup and the only merge node dead, every read of an older key got `-CLUSTERDOWN`. Status said `Healthy: 8 of 8 shards serve, 8 fully copied`, and `/health` answered 200.

**Cause.** Every test of the live holders was true when there were none, and only a holder could report a shard as stuck.

**Fix.** See [the one count of copies](D2-healthy-with-a-holder-down.md). A shard that has files and no holder up does not serve, and is listed as stuck. The leader works that out itself, so it holds under owners of 0.2.0 too.
The owner had the same mistake: a holder that was once whole hid the others' reports of missing files, even when it was dead or far behind. It no longer does.

**Test.** `TwoHolders.WithNeitherUpNoShardServes`, `TwoHolders.FilesOnOneMachineAreNeverHealthy`.

**Cost.** Such a shard still takes writes and answers for recent keys, though it counts as not serving. So does one whose files only a former holder has while all its listed ones are down.
