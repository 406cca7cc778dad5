# ARC8: Bases crowd the log off the link

Area: archive. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** On a link with three times the speed of the writes, bases with 240 MB of new files took the archive's lag to 48 s. With `copy_bytes_per_second` at a third of the link it stayed at 3 s.

**Cause.** All shards' bases fall due together, and `Uploader::HasRoom` gives them up to 16 streams against the log's one, whatever its lag.

**A fix, not yet tried.** Begin no step of a base while the log lags, and spread the bases over their period.

**Test.** `test_bases_leave_room_on_the_link_for_the_log` in `tests/known/test_repository.py`.
