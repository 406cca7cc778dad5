# H14. A merge disk that debt has filled is never freed by deleting keys

**Still open.** No fix has been tried.

**Found by** a model testing the deep levels.

**How it showed** in 0.2.0. 400 MB were written while the only merge node, with 256 MiB, was stopped. It was started,
and most keys were deleted. After 40 s writes were still refused, and nothing had merged. A plain burst did it too.
Enlarging the disk cures it.

**Cause.** Hand-offs and merges stop at the same mark (`src/deep/files.cc`), and hand-offs are admitted without room
(`src/deep/merger.cc`). Half-pulled offers fill the reserve, and the deletions wait behind them.

**A way to fix it.** Book room for a whole offer, and leave some for merges. Let an owner remake a waiting offer with
later deletions.

**Test.** `test_deleting_keys_frees_a_merge_disk_that_debt_has_filled`, in `tests/known/test_full_disks.py`. It is
expected to fail.
