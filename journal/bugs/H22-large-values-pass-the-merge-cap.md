# H22. Large values pass `merge_bytes_per_second`

**Still open.** No fix has been tried.

**Found by** a model testing the deep levels.

**How it showed** in 0.2.0. With a cap of 1 MiB/s and values of 1 MiB, merges wrote 62 MiB in 10 s, which was all that
they had to move. With values of 8 KiB they wrote 9 MiB.

**Cause.** A step is charged its planned size, a twentieth of the cap (`src/deep/merge_pool.cc`), but always ends a
whole entry. So a value above that size passes the cap by their ratio.

**A way to fix it.** Have a step return the bytes that it worked, and book those. The merge debt and the gearing of
hand-offs are off in the same way.

**Test.** `test_merges_keep_to_their_cap_whatever_the_size_of_the_values`, in `tests/known/test_upkeep.py`. It is
expected to fail.
