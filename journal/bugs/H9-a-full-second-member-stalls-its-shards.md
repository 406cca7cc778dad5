# H9. A second log member with a full disk stalled its shards

**Found by** a model testing the log and the control plane.

**How it showed** in 0.2.0. The backup of a two-member log filled up. Reads and writes got a `-CLUSTERDOWN` that named
no disk. When a backup with room arrived, the stall lasted up to 32 s more.

**Cause.** The member could not sync the writes that were under way, and then not the record that opens the next epoch, so each proposal timed out and the next waited longer. A better member was no reason
to replace a proposal before that. And an owner knew of full disks only for deep files.

**Fix.** The member syncs what is under way from its [reserve](H26-a-node-with-no-byte-free-cannot-start.md), and says in that very acknowledgement that its disk is spent. An owner then refuses writes, and also when every other machine that could keep its log is full, so the epoch stays, and reads and deletions go on.
A placement that can't commit is replaced without waiting, as soon as there is one that can.

**Test.** `OneOfEachRole.AFullSecondMemberLeavesReadsServedAndWritesRefusedClearly`, `OneOfEachRole.ASecondMemberThatCanSyncNothingLosesItsVoteAsSoonAsAnotherHasRoom`.

**Cost.** Writes are refused while such a member still has some room. Not measured otherwise.

**What failed.** At first the owner heard only through the controller. That passed in the simulator, and failed on real processes: in the half second that the news took, a
client with values of 300 kB used up the member's share of the reserve. Hence the flag in the acknowledgement, a field at its end.

**Still open in part.** If another program takes the last byte, and more than half the reserve is already under way, the only second member is stuck until room is made. Its shards then
answer no reads, since a write is in doubt; the error names the full disk. Serving them would need an owner that can withdraw its own uncommitted records.
`tests/known/test_full_disks.py` shows this, and is expected to fail.
