# O42. After a salvage had given up large values, going back to 0.2.0 stopped the shard's reads

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** One value file was lost on both holders, and `salvage --accept-loss` freed the shard. After the runbook's way back, every read of its deep keys got `-CLUSTERDOWN`, while status said that all shards served.

**Cause.** The manifest lists such a file with a size of zero ([R4](R4-one-lost-value-brought-old-values-back.md)), and a holder of 0.2.0 looks for it for ever. Only a merge removed the entry, and an idle shard has none.

**Fix.** The merge node rewrites a run that lists a lost file at once, which turns those keys into plain deletions. The runbook says to let the cluster settle before going back.

**Test.** `SalvageOfFiles.NoManifestListsALostFileForLong`. The tester's case passes on real processes, with the real 0.2.0.

**Cost.** One merge of one table after such a salvage.

**What is left.** A rollback in the seconds before that merge still stops the shard's reads, until the holders are upgraded again.
