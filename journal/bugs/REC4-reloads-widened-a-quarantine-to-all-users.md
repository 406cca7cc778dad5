# REC4. Two reloads, or a revocation, widened a quarantine to all users

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

**How it showed.** Another user's write was refused after a connection had been handed over twice. A second tester saw
the same after a login was revoked (CN2).

**Cause.** A connection with no permit gave its user as anybody.

**Fix.** The `Trail` has the user, which counts whether or not there is a permit. See [exact
repeats](../exact-repeats.md).

**Test.** `test_reloads_do_not_widen*` and `test_a_revoked_login_fences*`.

**Cost.** None.
