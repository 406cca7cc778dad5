# OT1: A rollback brings back a key that a client has since expired

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), in release 0.6.0.

**How it shows.** A mistake deleted keys, and clients then removed them by `EXPIRE key 0`, `PEXPIREAT key 1` or `GETEX key PXAT 1`. The rollback brought all 300 back, with no expiry.

**Cause.** Those commands returned early for an absent key, and logged no no-op.

**Fix.** They log one if the deadline has passed, or with `NX` or `LT`, since the client then wants the key gone. At first they logged one for any deadline, which caused [TB2](TB2-a-sliding-expiry-hinders-a-rollback.md). With `XX` or `GT` they do not: those conditions fail for a key that has no deadline.

**What it costs.** Such a write of an absent key makes its record longer by the key and 4 bytes.

**Test.** Four more cases of `test_it_undoes_the_period_and_no_later_write`.

## A deadline that is still to come

That left `EXPIRE key 1`, which has the form of a sliding expiry. Nothing need tell the two apart: **a key comes back for no longer than the earliest deadline that it was given while it was absent.** If that has passed, the key is left. A sliding expiry is later than the key's own, and so changes nothing.

The log gets a no-op with the deadline. Like that of a pattern, it is spelled as an empty range, so 0.6.0 passes over it and it needs no gate.

| Other way | Why not |
|---|---|
| Call a span short below some bound | Any bound revives a key that was given a second more |
| Leave the key if the deadline is earlier than its own | TB2 again, for every session that had no deadline yet |
| Play the deadlines in order, so that the last counts unless the one before had passed | It is what Redis would have done. But the owner's guard must then notice every order that is earlier than the last, and two clients with different spans would starve the rollback |
| Let each deadline end the owner's tracking of the key, as other no-ops do | A client that polls more often than the archive lags would starve it |

With the earliest, `QuietKeys` starts a key's tracking anew only for a deadline below all that it has seen in this epoch. A polling client so costs one more round.

**What it costs.** `EXPIRE` and `GETEX` of an absent key log the key and 14 bytes. A key that had no deadline comes back with the first that it missed, though later ones would have prolonged it. `XX` and `GT` are still failed conditions.

**Tests.** Five more cases of the same test, `test_deadlines_that_the_archive_does_not_have_yet_are_kept_and_endless_ones_hold_nothing_up`, and `QuietKeys.OnlyTheEarliestDeadline*`. TB2's two cases expected a key with no deadline to come back with none. Their keys now have one, which stays.
