# SA7: After a salvage, a shard that was never filled read as empty

Area: archive. Kind: bug. State: fixed.

**Found by** a model that tested the archive on real processes. **The wrong answer is fixed. The refusal stays.**

**How it showed.** One range of a restore by `--slots` was filled, and then disks were lost. After `salvage --accept-loss`, emptied shards of the other range answered nil in place of `-LOADING`. The restore of that range was refused, with no word on how to fill its other shards.

**Cause.** At a closed site, a salvage demotes a shard whose manifest is lost, and a demoted shard serves reads.

**Fix.** A shard that a salvage has closed with no files and no origin answers `-LOADING` until it is filled or promoted, and its backups don't answer for it. The restore still refuses to fill it, for the reason in [XO3](XO3-a-restore-refilled-a-lost-shard.md). Its error now gives the way on: leave those slots out, promote, and import them.

**Cost.** The shard can't know what it was. So a wholly lost shard of a standby or of a demoted cluster refuses reads too, and with them scans and exports that need it.

**What is left.** Before version 4 a salvage leaves such a shard open, and it reads as empty.

**Test.** `SalvageThatEmptiesARestoredShard.LeavesItUnreadIfItsRangeWasNeverFilled`. It fails without the owner's check, and without the backup's.
