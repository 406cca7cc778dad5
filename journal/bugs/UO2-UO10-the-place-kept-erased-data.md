# UO2, UO10: The place kept erased data that nothing needed

**Found by** a model acting as tester, on real processes. **UO2 is fixed in part.**

## How it showed

UO2: with the archive off, a snapshot from before a purge was deleted, and `export --from` still gave the erased rows. If the place had once had an archive, a newer snapshot did not help.

UO10: with `--keep-for 10s`, no log object expired in six minutes.

## Cause

UO2: a sweep dropped a snapshot's own bases only from the front, and never the last. UO10: an idle shard's deep levels move on only after 128 KiB of log, and the sweep keeps every shard's log from the oldest such point.

## Fix

Bases that were written only for a snapshot go once a later run has one, wherever they lie, and so does their log. An idle shard moves on after half of `--base-every`.

## What is open

The last bases stay, even if their snapshot is deleted. `snapshot delete` now says so, and what to do.

A `snapshot create` that runs meanwhile builds on their files. The deleter can look for new bases first, but the snapshot may be written between that look and the deletions, and would then be lost after its command had succeeded. Copying the files anew does not help, since an idle shard's get the same names. A fix needs names that are never used twice, which release 0.4.0's readers and sweeps don't know, or a lock in the place. We did not build either.

## Tests

`Snapshots.ADeletedOneLeavesNothing*`, `Snapshots.WithNoneTheLogExpiresThoughShardsAreIdle`. `test_deleting_the_only_snapshot_erases_its_data` shows the rest.
