# CR3: Garbage stays beside values that compress well

Area: storage. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** 150,000 meters each had a padded record and a random reading. 100 s after the readings had expired, an idle merge node kept 12.2 MiB for 3.4 MiB of live data. Overwrites did the same.

**Cause.** By reading: `RunWriter::Finish` and `GarbageEstimator` weigh entries by their raw bytes, while blocks are stored compressed. So 72% of a table counted as 6%.

**A fix, not yet tried.** Weigh entries by their stored size, or also by their number.

**Test.** `test_expired_values_beside_padded_ones_leave_the_disks` in `tests/known/test_full_holders.py`.
