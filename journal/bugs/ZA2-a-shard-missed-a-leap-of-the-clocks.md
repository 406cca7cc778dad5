# ZA2: A shard that is down while the clocks leap ahead and back ends the archive's seconds

**Found by** a model acting as tester, on real processes. **Open.**

**How it shows.** Some shards were down while the clocks leapt an hour ahead and back, each time confirmed. After they returned, the archive's seconds still ended at the leap, though status called it a second behind and `snapshot verify` called it sound. `export --at latest` gave that old state. A standby stopped following those shards, a planned switch and a take-over waited, and `--now` dropped archived writes.

**Cause.** `Catalog::DropFromAllShards` cuts a chain that began before the revoked seconds until it has gone on past them, and expects the shard to begin a new one. But this shard never logged the fast time, so its `ChainWriter` sees no step and begins none. By the code, it lasts until the clocks reach the time that they had leapt to.

**What was tried.** Nothing. As for [SA4](SA4-a-second-mixed-two-times.md), the place does not say whether a chain's seconds are from before the step or after it.

**Test.** The expected failure `SomeShardsAreDownWhileTheClocksLeapAheadAndBack`.
