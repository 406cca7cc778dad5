# R9. A copy of the log made with hard links changed afterwards

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and shown by one testing the core. This page is about the log's segments.

**How it showed.** After `cp -al` of a stopped backup's folder and 15 s of writes, seven of the copy's 13 files had changed.

**Cause.** Spare segments are renamed and written over, since the sync of a file that does not grow is twice as fast.

**Fix.** A spare with a second link is removed, and a new file takes its place. The writer counts the links after each sync, and leaves a segment that has gained one.

**Test.** `LogEnd.SegmentsWithASecondLinkAreNeitherReusedNorAppendedToForLong`.

**Cost.** One `fstat` for each sync, and one open for each segment; not measured.

**What is left.** If the node runs while it is copied, one or two more chunks reach the copy's last segment, since records have their places before they are written.
