# H45. A full disk with no reserve could not free its log

Area: log. Kind: bug. State: fixed.

**Found by** a model that reviewed changed tests. `LogEnd.AFullDiskFreesSegmentsAndKeepsItsList` had been given a reserve first, and failed without one.

**How it showed.** On a disk with no byte free and no `reserve/`, as a full folder of 0.2.0 has, segments whose records were all dead stayed for good. Release 0.2.0 freed them.

**Cause.** A segment goes only once a new list without it is saved. 0.2.0 then wrote the list in place, which a power cut could tear, so that was [replaced](H26-a-node-with-no-byte-free-cannot-start.md) by borrowing from the reserve, with nothing for a node that has none.

**Fix.** As a last resort the list is written in place again, but only if the old file lies within one sector, which a disk writes whole. If the new list is longer than the old, it leaves out its spares and marks.

**Test.** `FullLogDisk.FreesSegmentsAndKeepsItsList`, with and without a reserve.

**Cost.** None otherwise. A list of more than about 70 segments of 0.2.0 still waits for one free block.
