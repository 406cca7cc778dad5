# X4. Keys deleted under two late clocks of seven forgot their versions

Area: time. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** After a stop, the log's three nodes started first, two of them 30 days behind. Ten keys were deleted. Seconds after the other four started,
writes of an older version brought all ten back.

**Cause.** That of [W4a](W4a-a-minority-of-clocks-decided.md), on the side of setting deadlines.

**Fix.** Three machines of seven can't say what time it is, so the deadline is left open: the key keeps its version until it is written again.

**Test.** `VersionsOnSevenMachines.TwoLateClocksThatStartFirstSetNoEarlyDeadline`.

**Cost.** The tombstones of that time stay on disk. It takes a start of the whole cluster with half of its machines missing.

**Not chosen.** The latest clock that is heard would have passed the case, as one of the three was right. It fails when all three are late.
Closing the deadline later would mean finding and rewriting those tombstones.
