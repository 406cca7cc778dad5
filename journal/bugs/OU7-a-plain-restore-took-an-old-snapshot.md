# OU7: A plain restore took an old snapshot, though later seconds existed

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** An archive had one snapshot, and every second since. `tercet restore` with no state filled the cluster with the snapshot and exited with 0. Of 2,000 archived keys, 1,000 were old and 1,000 missing.

**Cause.** `Moment::Find` preferred any snapshot. `export --from` shared it.

**The same kind,** found by reading: `--at latest` took the last second of all shards in silence while one shard was far behind, while the archive ended in a hole, and while it ended with writes from a time in doubt.

**Fix.** Each is refused, and the error names the choices. See [the decision](../archive-eras.md#a-reader-that-is-given-no-exact-state).

**Tests.** `ArchiveChoice.*`, `Restore.ThatNamesNoState*` and `test_an_export_that_names_no_state_*`.
