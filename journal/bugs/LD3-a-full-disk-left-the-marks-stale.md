# LD3. A disk with no byte free left the marks and the saved time stale

Area: log. Kind: bug. State: fixed in part.

**Found by** a model testing hardware faults, from reading.

**How it showed.** In the simulator, neither `node/time` nor `node/marks` changed while another program kept the disk full. After a power cut that node could not expose [members on old images](D8-an-old-image-and-a-lost-disk.md), and a key had its old value. It was not tried on real processes.

**Cause.** Each save writes a second file, and renames it.

**Fix.** A saved number that finds no room is written over the old one if it is as long, as a time is. That is one sector.
The marks outgrow a sector, so they get `node/marks-spare`, whose room is taken while there is some. Its two halves are written in place and in turn. They count only beside the content of `node/marks` that they succeed.

**A failed attempt** [borrows a piece of the reserve](../patches/marks-borrow-room.patch) for each save. That leaves the piece free during two syncs, twice a second, and [other programs take such room](H26-a-node-with-no-byte-free-cannot-start.md).

**Cost.** A file of version 4, of at least 8 KiB and four to eight times the size of the marks.

**Limits.** Marks that more than double while the disk is full may outgrow the spare. A file system that copies on write may refuse a write in place. The last saved marks then stay.
Restarts of peers can't do that: at most 64 of their marks, about 2 KiB, gather before the old ones are forgotten. It takes a cluster, or this node's share of the logs, that more than doubles while this disk has no byte free. That was reasoned, and is not fixed.

**Tests.** `FailingDisk.ANodeWithNoByteFreeStillSavesTheTime`, `SpareFile.*`, and `FullKeeper.ExposesOldImagesAfterItsOwnRestart`, which read the old value before the fix.
