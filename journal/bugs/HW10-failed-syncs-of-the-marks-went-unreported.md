# HW10. Failed syncs of the end mark and the marks went unreported

Area: log. Kind: bug. State: fixed.

**Found by** a model acting as tester of hardware faults.

**How it showed.** For 30 s every sync of `node/end` and `node/marks` failed, with no log line, counter or trouble. These files are what shows a disk that has gone back.

**Cause.** An old mark is never wrong, so we had treated its errors as harmless. The end mark was also synced again after a failure, which on Linux may succeed and write nothing.

**Fix.** Each such error is logged and counted, so a disk that keeps giving them is named `failing-disk`. An end mark that has failed is replaced by a new file, every second until that works, and a new one's folder is synced.
The same silence was in the saves of a node's time, settings, archive order and list of tops, of a controller's keepsake, and in the removal and setting aside of files. They report too.

**Tests.** `LogEnd.AnEndMarkWhoseSyncFailsIsReportedAndReplaced`, `FailingDisk.AWriteNodeThatCanNotSaveItsMarksIsNamed` and `FailingDisk.AWriteNodeThatCanNotWriteItsEndMarkIsNamed`.

**Cost.** One more sync at a start. A node whose marks keep failing loses its duties.
