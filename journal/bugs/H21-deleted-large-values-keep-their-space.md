# H21. An idle shard keeps the space of deleted large values

**Still open.** No fix has been tried.

**Found by** a model testing the deep levels.

**How it showed** in 0.2.0. Of 92 MiB of 4,000-byte values, 18% were deleted. After 30 times `hand_off_after` the deep
levels still took 91.9 MiB, where the manual says that a tenth is enough. With the same values kept in tables, the space
was back in seconds.

**Cause.** The idle merge only turns hidden values into dead ones. In `src/deep/merge_policy.cc`, a reclaim then needs
25% even when the shard is idle, and stops at 18%.

**A way to fix it.** When a shard is idle or its disk is full, reclaim from a tenth, and down to well under that.

**Test.** `test_an_idle_shard_gives_back_the_space_of_deleted_large_values`, in `tests/known/test_upkeep.py`. It is
expected to fail.
