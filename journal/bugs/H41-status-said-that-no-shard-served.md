# H41. With a full backup, status said that no shard served while reads were answered

Area: control. Kind: bug. State: fixed.

**Found by** a model that tried to break the fixes of full disks, and then shown in the simulator.

**How it showed.** The only second member of the logs was full. Reads and deletions went on, but status counted 0 of 4 shards as serving, which fires the alert that says that they "take no reads or writes".

**Cause.** Since [O4](O4-stuck-shards-counted-as-serving.md) a shard serves only if it takes writes too, and status had no word for one that takes the rest.

**Fix.** Status counts those as `reads_only`, and its headline and the leader's `/health` say that they take reads and deletions. It leaves out a shard whose owner reports that the log has stalled, as it does [when not even the reserve is left](H9-a-full-second-member-stalls-its-shards.md). The alert now says "reads, writes or both".

The first try counted them as serving. `TwoMembers.NoShardServesWhileOneDiskIsFull` failed, and rightly: the critical alert would have come after 3 minutes, where it takes 30 s.

**Test.** `OneOfEachRole.AFullSecondMemberLeavesReadsServedAndWritesRefusedClearly`, and for the stalled log `ASecondMemberThatCanSyncNothingLosesItsVoteAsSoonAsAnotherHasRoom`.

**Cost.** One field in status, and one at the end of a shard's report.
