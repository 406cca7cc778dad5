# X11. Writes were acknowledged on a log file that had been removed

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** A backup's `log/*.log` were removed while it ran, as a clean-up would do. Ten seconds later 200 writes were acknowledged, and status said that they were fully copied.
After a kill and the loss of the owner's disk alone, they were on no disk.

**Cause.** The writer keeps its segment open, and syncs of a file with no name succeed. Nothing looked at older segments until a read or the daily scrub.

**Fix.** The writer counts the file's links after each sync, and halts the node with no acknowledgement if there are none. Each second the scrubber lists the folder, and treats a missing
segment as a damaged one, so that its records are fetched again.

**Tests.** `LogEnd.ASyncOfASegmentThatWasRemovedDoesNotCount`, `LogDisk.ASegmentThatIsRemovedUnderAnIdleNodeIsFetchedAgain`.

**Cost.** One `fstat` for each sync, and one listing of the folder each second; not measured.
