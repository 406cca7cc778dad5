# OT5: A copy from images keeps the original's lease

Area: archive. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** A cluster that archived with `--lease` was copied with `prepare-image --copy`. The copy refused all writes, until `archive stop --no-standby`.

**Cause.** The copy drops the saved order, but each manifest still has the lease, which no backup can then renew.

**A fix, not yet tried.** Let a logged lease bind only the cluster that logged it.

**Test.** `test_a_copy_does_not_keep_the_originals_lease` in `tests/known/test_second_sites.py`.
