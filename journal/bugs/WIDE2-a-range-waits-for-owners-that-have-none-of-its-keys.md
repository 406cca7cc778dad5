# WIDE2: A range waits for owners that have none of its keys

Area: scans. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** On 250 machines, 123 of 585 `RANGE`s failed in a surge. On one machine, stalls of 100 ms at owners with no key of the range made half of them take over 3 s.

**Cause.** `Gathering` asks all owners in the same two rounds, and writes are held for 80 ms at most. So while any owner is slower than that, each write in the range fails the attempt.

**A fix, not yet tried.** Cut the owners with no keys first, and check them last.

**Test.** `test_a_range_does_not_wait_for_owners_that_lack_it` in `tests/known/test_wide.py`.
