# OT1: A rollback brings back a key that a client has since expired

Area: tools. Kind: bug. State: fixed in part.

**Found by** a tester (a model), in release 0.6.0.

**How it shows.** A mistake deleted keys, and clients then removed them by `EXPIRE key 0`, `PEXPIREAT key 1` or `GETEX key PXAT 1`. The rollback brought all 300 back, with no expiry.

**Cause.** Those commands returned early for an absent key, and logged no no-op.

**Fix.** They log one if the deadline has passed, or with `NX` or `LT`, since the client then wants the key gone. At first they logged one for any deadline, which caused [TB2](TB2-a-sliding-expiry-hinders-a-rollback.md). With `XX` or `GT` they do not: those conditions fail for a key that has no deadline.

**What it costs.** Such a write of an absent key makes its record longer by the key and 4 bytes. A plain `EXPIRE key 1` of an absent key is still not seen.

**Test.** Four more cases of `test_it_undoes_the_period_and_no_later_write`. What is left shows in `test_a_rollback_does_not_revive_a_key_that_was_told_to_expire_in_a_second` of `tests/known/test_tools.py`.
