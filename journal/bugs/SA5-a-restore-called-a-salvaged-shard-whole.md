# SA5: A restore that was run again called a salvaged shard whole

Area: archive. Kind: bug. State: fixed.

**Found by** a model that tested the archive on real processes. **Fixed.**

**How it showed.** A standby lost most of its disks and was salvaged. The same `restore --standby` then exited with 0 and said that the cluster held the state, while one shard read as empty.

**Cause.** That shard had kept its manifest and lost its files. Only a follower looked at whether a salvage had accepted a loss in a filled shard.

**Fix.** `Restorer::Conclude` refuses if one has, in any shard of its slots. This also covers an open cluster that has taken no write. At a standby the error names `--follow`, which loads the shard again.

**Cost.** It refuses even if that loss took nothing that was restored.

**Test.** `SalvageThatTakesARestoredShardsFiles.*`. Both cases got the message of success before the fix.
