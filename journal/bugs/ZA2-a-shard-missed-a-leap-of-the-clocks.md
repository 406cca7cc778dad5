# ZA2: A shard that is down while the clocks leap ahead and back ends the archive's seconds

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed** in 0.6.0.

**How it shows.** Some shards were down while the clocks leapt an hour ahead and back, each time confirmed. After they returned, the archive's seconds still ended at the leap, though status called it a second behind and `snapshot verify` called it sound. `export --at latest` gave that old state. A standby stopped following those shards, a planned switch and a take-over waited, and `--now` dropped archived writes.

**Cause.** `Catalog::DropFromAllShards` cuts a chain that began before the revoked seconds until it has gone on past them, and expects the shard to begin a new one. But this shard never logged the fast time, so its `ChainWriter` sees no step and begins none. By the code, it lasts until the clocks reach the time that they had leapt to.

**Fix.** [Eras](../archive-eras.md). The shard's next second is of the new era, so it begins a new chain, and the step cuts no chain of another era. Status takes its lag from the second that a reader is offered.

**Tests.** `ArchiveEras.GoOnThoughSomeShardsMissedALeapAheadAndBack`, and `test_the_archive_goes_on_though_some_shards_missed_a_leap_ahead_and_back` on real processes.
