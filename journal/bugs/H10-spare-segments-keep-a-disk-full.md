# H10. Spare log segments kept a full disk full

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the log and the control plane.

**How it showed** in 0.2.0. While the merge node was away, log filled a write node's disk of 320 MiB. Everything was
then handed over. After 30 s the log still took 304 MiB for a debt of 5 KiB, and every write was refused.

**Cause.** The log kept at least six spare segments whatever the free space, and they counted as used. A full node writes nothing, so it never needed them.
The log wastes room in two more ways, which are as bad on a disk of a few segments. Up to three segments were never emptied, however few of their records were
live. And the segment being written stayed until it was full, even if it was a reused file of 64 MiB with one record in it.

**Fix.** `RoomWatch` tells the log when the disk is within two segments of full. The log then removes its spares, moves the live records out of every segment that is
under an eighth live, and leaves a head that is as sparse. The store's spare files needed nothing: they go after 5 s.

**Test.** `FilledByItsOwnLog.OfOverwritesANodeGivesUpItsSpareSegments`, for a write node and a backup.

**Cost.** Near full, every segment is a new file, whose syncs are slower. Not measured.
