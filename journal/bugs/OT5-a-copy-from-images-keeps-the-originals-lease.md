# OT5: A copy from images keeps the original's lease

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it showed.** A cluster that archived with `--lease` was copied with `prepare-image --copy`. The copy refused all writes, until `archive stop --no-standby`.

**Cause.** The copy drops the saved order, but each manifest still has the lease, which no backup can then renew.

**Fix.** `prepare-image --copy` leaves each node an order that is off, and that makes the logged lease void.

**Test.** `test_a_copy_does_not_keep_the_originals_lease` in `tests/ops/test_standby.py`.
