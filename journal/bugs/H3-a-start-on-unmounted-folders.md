# H3. One start on unmounted folders blocked shards for good

Area: log. Kind: bug. State: fixed.

**Found by** a model testing for outages in the log.

**How it showed.** After a power cut, two write nodes started on empty folders, and then again on their real disks. All eight shards stayed blocked, and a plain salvage freed none.

**Cause.** The blank processes became members of a proposal, which the third node remembered. Every later proposal had to fence that one too, and only the vanished folders could vouch for it.

**Fix.** `IsAbandoned`. A proposal can't open without fencing the epoch before it. So if two machines vouch for that epoch and were never sealed by the proposal, it never opened.
All its parties must also answer with nothing of it, since a salvage opens with no fence.

**Test.** `Fencing.AStartOnUnmountedFoldersDoesNotOutlastTheRealDisks`.

**Cost.** None.

**What is left.** If the blank processes ran under other names, and those never answer again, the proposal can't be ruled out.
