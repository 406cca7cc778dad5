# ZA1: A chain that began after the clocks were set back passed for an old one

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.** It was never released.

**How it showed.** Some shards were down while the clocks were an hour fast. After the correction they were salvaged, or got their first base. The archive offered no later second, though status called it a second behind. A standby stopped following those shards, and `promote --now` dropped their archived writes.

**Cause.** The attempt at [SA4](SA4-a-second-mixed-two-times.md) cut every chain whose shard had not fallen from within the revoked seconds. A shard that never logged the fast time has no fall.

**Fix.** That attempt is undone.

**Cost.** SA4 is open again.

**Test.** `LaggingSourceWithFastClocks.OffersNewSeconds*`. With the attempt in place, its export has the old values.
