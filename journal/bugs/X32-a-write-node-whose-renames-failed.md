# X32. A write node whose renames failed was never named

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the core, as a lead.

**How it showed.** The node stayed `Healthy`, though it could not replace its list of segments, and so could free no segment of its log.

**Cause.** The probe only writes and syncs, and only errors of tables and value files were counted. A failed save of the list was tried again every second, in silence.

**Fix.** An I/O error of that save is logged and counts as an error of real work, so a run of them is a `failing-disk`.

**Rejected.** Counting errors in the decorator of [X30](X30-a-hung-write-of-a-table-went-unnoticed.md): one bad block that is read again and again would cost a node every duty.

**Test.** `FailingDisk.AWriteNodeThatCanNotReplaceItsListOfSegmentsIsNamed`, which fails the open of the new list. The lead was not rerun on real processes.

**Cost.** None on a sound disk.

**A twin.** A log whose reads all failed was not named either: [X35](X35-a-log-whose-reads-all-failed.md).
