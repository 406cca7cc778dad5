# XO3: A restore filled a lost shard of an open cluster with the old state

**Found by** a model that read the code, and then reproduced. **Fixed.**

**How it showed.** In the simulator, a restored cluster deleted a key, lost every copy of that shard, and was salvaged. The same `restore` then succeeded, and the key was back.

**Cause.** Only a shard's manifest says that it has been filled. A blank one beside filled ones passed for the rest of an interrupted restore.

**Fix.** The other shards tell. A restore refuses to fill a shard that a salvage has emptied if one of its own range has been opened, if any is demoted, or if the salvage left it open beside opened ones. The error names the slots to export and import.

**What is left.** A cluster that has lost all its shards is as good as new, and can be filled. While another range still loads, a command whose `--slots` have only emptied shards can't tell whether they had been open. And a shard that comes back with a manifest from the time of its loading is filled, since nothing else can open it.

**Cost.** After a salvage in a range that is still loading, the command needs that range's `--slots` if another is open. Before version 4 it is refused then.

**Tests.** `SalvageThatEmptiesARestoredShard.*`. The first two fail in a build without `CheckLost`.
