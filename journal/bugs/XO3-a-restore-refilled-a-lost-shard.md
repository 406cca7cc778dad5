# XO3: A restore filled a lost shard of an open cluster with the old state

**Found by** a model that read the code, and then reproduced. **Partly fixed.**

**How it showed.** In the simulator, a restored cluster deleted a key, lost every copy of that shard, and was salvaged. The same `restore` then succeeded, and the key was back.

**Cause.** Only a shard's manifest says that it has been filled. A blank one beside filled ones passed for the rest of an interrupted restore.

**Fix.** A shard that a salvage has emptied is filled again only for a standby, and only while no shard is open or demoted after its restore. If no other shard is a standby's, the salvage must have left it closed. The error names the slots to export and import.

**The first fix** let the other shards tell whether it had been open. They can't if all are lost, or if a whole range of `--slots` is lost while another still loads.

**What is left.** A shard that comes back with a manifest from the time of its loading is filled, since nothing else can open it: a refusal would leave its slots at `-LOADING` for good in a cluster that is in use. A demoted cluster that has lost all its shards passes for a standby, so `--follow` or `--standby` fills it.

**Cost.** A plain restore that loses every copy of a shard while it loads must begin again in a new cluster. Beside a range that is open, `promote --take-over --now` opens the empty shard for an import instead. Before version 4, a standby that loses all its shards must be created anew.

**Tests.** `SalvageThatEmptiesARestoredShard.*`. The first two fail in a build without `CheckLost`, and the next two fail with the first fix. The expected failure is `AnOpenShardComesBackAsItWasWhileItLoaded`.
