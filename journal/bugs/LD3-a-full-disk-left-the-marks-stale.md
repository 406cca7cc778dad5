# LD3. A disk with no byte free left the marks and the saved time stale

Area: log. Kind: bug. State: fixed.

**Found by** a model testing hardware faults, from reading.

**How it showed.** In the simulator, neither `node/time` nor `node/marks` changed while another program kept the disk full. After a power cut that node could not expose [members on old images](D8-an-old-image-and-a-lost-disk.md), and a key had its old value. It was not tried on real processes.

**Cause.** Each save writes a second file, and renames it.

**Fix.** A saved number that finds no room is written over the old one if it is as long, as a time is. That is one sector.
The marks outgrow a sector, so they get `node/marks-spare`, whose room is taken while there is some. Its two halves are written in place and in turn. They count only beside the content of `node/marks` that they succeed.

**A failed attempt** [borrows a piece of the reserve](../patches/marks-borrow-room.patch) for each save. That leaves the piece free during two syncs, twice a second, and [other programs take such room](H26-a-node-with-no-byte-free-cannot-start.md).

**Cost.** A file of version 4, of at least 8 KiB and four to eight times the size of the marks.

**What that left.** Marks that more than doubled while the disk was full outgrew the spare. It took a cluster, or this node's share of the logs, that grew so much meanwhile.

**The second fix** sizes the spare by what the marks can become, and not only by what they are. A cluster's shards never change in number, so it has room for a commit of each, and for the marks of six processes a shard, up to 4,096. That is 16 KiB for 16 shards, and 512 KiB for 1,024. Growing it before shards arrive, as we had planned, is too late on a disk that is already full.

**Limit.** A file system that copies on write may refuse a write in place. The last saved marks then stay.

**Tests.** `FailingDisk.ANodeWithNoByteFreeStillSavesTheTime`, `SpareFile.*`, `FullKeeperOfManyShards.*`, and `FullKeeper.ExposesOldImagesAfterItsOwnRestart`, which read the old value before the fix.

**Tried by another model,** on a real node of 1,024 shards whose disk was kept full. It wrote 14 KB of marks to its spare, and came back from a kill. It was relieved of its shards, so marks that grow have run only in the simulator.
