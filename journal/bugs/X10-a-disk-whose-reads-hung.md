# X10. A disk whose reads hung, while its syncs worked, kept every duty

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** With reads hanging on one write node, its `GET`s got no reply and nothing failed over. With reads hanging on one merge node of two, half of all writes got `-OVERLOADED` after 35 s. Status said `Healthy`.

**Cause.** The probe only writes and syncs.

**Fix.** Every blocking read of a table or value file is counted in a `ReadWatch` while it lasts. The loop looks at it five times a second, and a read that has outlasted 2 s of such looks goes into `disk_wait_us`, so the node has a `hung-disk`.
It counts looks and not time, so a paused process does not blame its disk. The looks have a timer of their own, since the folder's sweep waits for a worker, and those may be the ones that hang.

**Test.** `ReadWatch.ReportsOneReadThatHangsAndNotAStreamOfShortOnes`. The simulator runs a worker's job in one step, so it can't hang inside a read, and the way from there to the controller was checked only on real processes.

**Cost.** Two atomic additions for each blocking read. Not measured.

**Later.** This watch missed all writes. A wider one has replaced it and its test: see [X30](X30-a-hung-write-of-a-table-went-unnoticed.md).

**What is left.** Reads of the log are [not watched](X31-a-new-owner-whose-log-reads-hung.md). A request whose own read hangs is not answered by this fix; only later ones go elsewhere.
