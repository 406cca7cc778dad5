# LD3. A disk with no byte free left the marks and the saved time stale

**Found by** a model testing hardware faults, from reading.

**How it showed.** In the simulator, neither `node/time` nor `node/marks` changed while another program kept the disk full. It was not tried on real processes.

**Cause.** Each save writes a second file, and renames it.

**Fixed for the time.** A saved number that finds no room is written over the old one if it is as long, as a time is. That is one sector. The test is `FailingDisk.ANodeWithNoByteFreeStillSavesTheTime`.

**Open for the marks.** They are still right in memory. After a restart the node knows fewer, so it may fail to expose [disks that go back](D8-an-old-image-and-a-lost-disk.md). An old mark is never wrong.
`KnownLog.AKeeperOfMarksHasNoByteFree` is expected to fail.

**The attempt** [borrows a piece of the reserve](../patches/marks-borrow-room.patch) for each save, and passes that test. But a simulated save takes no time. A real one leaves the piece free during two syncs, twice a second, and
[other programs take such room](H26-a-node-with-no-byte-free-cannot-start.md). We expect that to use up the reserve, without which the node can't start, and did not measure it. So it was not kept.

**Left to try.** The marks outgrow a sector, so writing them in place needs two files of a fixed size, used in turn.

**Seen to fail** at a999a71e in a build in which the old number is never written over.
