# TB2: A sliding expiry hinders a rollback

Area: tools. Kind: bug. State: open.

**Found by** a tester (a model) who tried the tools' fixes on real processes.

**How it shows.** A mistake deleted 300 sessions, which clients then looked up with `GETEX` or `EXPIRE`. The rollback put back none, where 0.6.0 put back all.

**Cause.** Since OT1's fix, those commands log a no-op for an absent key, whatever their deadline.

**A fix, not yet tried.** Log it only if the deadline has passed.

**Test.** `test_a_lookup_with_a_sliding_expiry_does_not_hinder_a_rollback` in `tests/known/test_tools.py`.
