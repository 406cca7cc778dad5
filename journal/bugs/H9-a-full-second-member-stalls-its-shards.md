# H9. A second log member with a full disk stalled its shards

Area: log. Kind: bug. State: fixed in part.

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

**The second step.** Deletions pass a spent disk while the debt is small, but their own size was not looked at. One `DEL` of 5 MB of keys outgrew the reserve, and the shards then answered no reads. Now a deletion with over 256 KiB of keys is refused while
the owner's disk, or a member's that the log needs, is spent. `LargeDeletion.*` failed before this on either disk, and the real case passes.

**The third step.** If another program takes the last byte while more than half the reserve is already under way, the only second member is stuck until room is made, or another node joins. Its shards then
answered no reads, since a write was in doubt. Its client has had `-UNCERTAIN`, and a read behind it must not pass it.

| Option | Outcome |
|---|---|
| Withdraw the write | Only reasoned. That takes a new epoch, whose records must be synced on the stuck member, behind that very write |
| A larger reserve, or asking for room before each large write | Only reasoned. The first moves the limit, and the second narrows the moment |
| Hold up only reads of that write's keys | Wrong, as a seed's checker found. A connection's commands take effect in order within a whole slot |
| **Hold up only reads of its slot** | Chosen. Nothing orders a read of another slot behind it (`Batches::LeavesInDoubt`) |

We had long taken "the owner can't serve around that write" for a fact. Test: `KeptRoom.AWriteThatTheOnlySecondMemberHasNoRoomForHoldsUpOnlyReadsOfItsOwnSlot`.

**The fourth step.** Scans of one tag waited too, as did reads that shared a batch with one that waited, and all reads if over 256 keys were in doubt. The owner now notes the slots once, when it gives a batch up. A scan inside a tag goes by that tag's slot, and a read that must wait joins no batch.
A backup's log may also [use the room for merges](TP3-deletions-left-no-room-for-their-merges.md), which on a large disk is more than can be under way. Test: `KeptRoom.AWriteInDoubtHoldsUpNoScanOfAnotherSlotAndNoReadBesideOneThatWaits`.

**What is left.** Reads of that write's slot must wait, and so must scans across slots. The error names the full disk.

A read of the key itself can have no answer: the write's connection must see it unless it is never applied, and only the stuck member can settle that. For the slot's other keys, a gateway takes any answer from the owner as the end of the doubt, and lets backups answer again.
A scan across slots is ordered behind every write of its connection. If it were answered, a later read on a backup could still show the old value. Holding up the backups' reads instead would only move the outage. These three were reasoned, not run.
`tests/known/test_rests.py` shows the scan.
