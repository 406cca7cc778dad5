# X30. A hung write of a table file was never noticed, and writes were refused for good

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed**, in 0.2.0 too. One `pwrite` of a flush never returned, while the probe and the log worked. A minute later that node's writes got `-OVERLOADED`.
With the writes of deep files hanging on one merge node, debt rose to the limit while the other merge node was idle. Status said `Healthy`, and nothing moved.

**Cause.** The fix of [X10](X10-a-disk-whose-reads-hung.md) put a watch at three places that read tables. Every other call was unwatched, and a transfer has no deadline while it works.

**Fix.** The real runtime wraps its disk in a decorator (`src/runtime/watched_disk.h`), so every call that may block is counted in one `DiskWatch`, and no caller can forget it. Reads of the log [came later](X31-a-new-owner-whose-log-reads-hung.md). The three
special cases and their event are gone. The checkup looks at the watch at each beat, and reports the longest wait as `disk_wait_us`. It still counts looks and not time, so a paused process does not blame its disk.

Reads count from their start. Other calls are excused for 13 s, so they are hung at 15 s: a sync or a removal of a large file takes seconds on a disk that is merely busy, and that may be
true of the merge nodes alone, where comparing nodes would not help. The 13 s are a judgement and not a measurement.

**Rejected.** Reporting a call's whole age once it passes 15 s. The figure would jump from nothing, and of several nodes on one stalled disk the first would stand out. With the excuse subtracted, they rise together.

**Test.** The case `hung-files` of `test_node_with_a_dead_disk_loses_its_duties`, on real processes. `HungCall.*` has the bounds, with syncs of 12 s and a pause that must name nobody; the simulator can't hang
inside a job, so those tests show the watch a call themselves. `DataFolder.ItsWatchSeesACallForAsLongAsItBlocks` has a call that really blocks.

**Cost.** Two atomic additions for each blocking call, and an allocation for each open file and each batch of reads. Not measured. No format changed. A node keeps its duties for the first 15 s of such a hang,
and status gives the wait without the 13 s.
