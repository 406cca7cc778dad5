# SO1, SV2, SV3. `tercet salvage` failed on a sound cluster, succeeded on a full one, and was called off by a dry run

Area: control. Kind: bug. State: fixed.

**Found by** models testing the operator's tools: SO1 on real processes, and the others from reading. No data was at stake. **Fixed.**

| | How it showed | Cause | Fix |
|---|---|---|---|
| SO1 | For a second after any new epoch, it exited with 1 at once. [RO1's fix](RO1-RC3-a-salvage-succeeded-before-the-files-were-missed.md) had made that common | The command waited only if the first answer found no other shard idle | It waits whenever it leaves no shard stuck: a minute as before, or 10 s if it ordered nothing |
| SV2 | It exited with 0 while status said that no shard serves | It counted the votes of members with full disks | It names those shards, and exits with 1 |
| SV3 | A salvage that waited for new owners was called off | The leader remembered one such command, and any later one took its place | It remembers each, for a minute |

**Cost.** One field in a reply. Under a leader of 0.4.0 the command does not wait, as before. One that orders nothing and fails takes 10 s.

**Tests.** `EarlySalvage.WaitsOutAFailoverThatNeedsNone`, `FailsWhileFullDisksLetNoShardServe` and `IsNotCalledOffByADryRun`. Each failed before the fix.
