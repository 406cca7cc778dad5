# ARC2: A switch was called off before the archive knew

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model), on real processes.

**How it showed.** The source could not write to its repository, so `promote` there waited, and was interrupted. After a restart it ran again before the nodes had reported, and opened the source.
The archive still ended with the demotion, so a plain `promote` opened the standby too, without 1,000 acknowledged writes.

**Cause.** The command waited for the archive only if status counted a demoted shard, and took a missing count for zero. The owner checked only that the recall was logged, and trusted the command for the rest.

**Fix.** The command asks the shards. And the owner no longer trusts it: it opens only once a backup has told it that the archive has its present round, and a later look has found no fence.
That also covers two commands that race, of which one has waited for an earlier recall. Passing the round from the command to the owner was the other way, but would have left the proof with the command.

The other steps of `demote`, `promote` and `restore` were read for the same mistake. A missing receipt, lease, answer or figure of the archive stops each of them.

**Tests.** `Promotion.NoOwnerCallsASwitchOffBefore*` and `Promotion.ARecallLeavesAlone*`.

**Cost.** Calling a switch off takes up to half a second longer. The owner's check needs format version 6, since older backups don't answer it. Before that, the command's wait is the only guard.
