# W8. `READONLY LOCAL` was stale after a pause that stopped the boot clock

Area: time. Kind: bug. State: fixed.

**Found by** a model testing for wrong answers.

**How it showed.** A backup was frozen and cut off for 6 s while its boot clock stood still, as in a paused virtual machine. On waking it answered with a value that was 6 s out of date.

**Cause.** It aged its proof of freshness by the boot clock alone.

**Fix.** The age is the larger of what the boot clock and the wall clock say, and a step of the wall clock in either direction counts.

**Test.** `Backup.ALocalReadIsNotStaleAfterAPauseThatStoppedBothClocks`, for which the simulator can now take time from a paused process.

**Cost.** One more reading of a clock for each local read, and one round trip after the wall clock is set.

**If both clocks stand still,** nothing on that machine can tell, and any test that could would be the round trip that `READONLY` makes. That was an assumption until 0.5.0. Now a node treats a direct client's `READONLY LOCAL` as `READONLY`.
It costs such a client a round trip to the owner, which reads share, and the 1.8 s for which a backup would answer without the owner.

**Through a gateway** no round trip is needed. The gateway allows a local read only within 1.8 s, by its own clock, of a request that the owner confirmed, and demands that position (`GatewayReads.ABackupWhoseClocksStoodStillShowsNothingStale`).
