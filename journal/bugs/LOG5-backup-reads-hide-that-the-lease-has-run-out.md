# LOG5: Backup reads hide that the lease has run out

Area: gateway. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** With the controllers away for over 15 minutes, reads after `READONLY` got `-CLUSTERDOWN another node owns this slot`, and no word of the lease.

**Cause.** A backup answers `Moved()` for any read that it can't serve, and `RequestQueue::TurnBack` keeps only the last refusal.

**A fix, not yet tried.** Have the backup give its reason, and prefer the owner's.

**Test.** `test_backup_reads_name_a_lease_that_has_run_out` in `tests/known/test_backup_reads.py`.
