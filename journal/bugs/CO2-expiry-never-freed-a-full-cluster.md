# CO2. A full cluster refused writes after all its keys had expired

Area: storage. Kind: bug. State: fixed.

**Found by** a model acting as tester. A burst of expiring keys was larger than the merge node's room. 100 s after `DBSIZE` gave 0, every write was still refused.

**Cause.** Merges drop what has expired by the manifest's time, which only a hand-off raises. Each hand-off waited for room, and was made smaller only for deletions. Our test filled the disk steadily, so its offers were small.

**Fix.** While an offer waits, its owner weighs what has expired since it was made, in the top and the deep levels. At a tenth of the shard, it logs the time and makes the offer again as of then. Holders count what that time lets merges drop as they count deletions, and so give the offer their margin.

**Not chosen.** Merging the old offer with a later time would need no record. But a run would then claim a time that its log had not reached.

**What is left,** by reading, and not tried. An offer of lasting keys that is larger than the whole margin still waits, though the deep levels under it have expired. Deletions behind such an offer have the same fault.

**Test.** `OneOfEachRole.ABurstThatNoHolderHasRoomForExpiresAway`. It fails when the owner does not weigh what has expired.

**Run again.** The finder's script, on real processes, shows the bug at 72d5279e and not at ce4ff52a.
