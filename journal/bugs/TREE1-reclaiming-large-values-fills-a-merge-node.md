# TREE1: Reclaiming large values fills a merge node

Area: storage. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** Half of 802 MiB, in values of 8 MiB, was deleted. A merge node with `--memory=256MiB` went from 22 MiB to 293 and 357.

**Cause.** `MergeWork::KeepParsed` keeps a buffer for each reclaimed file until the merge ends, and each stays as large as the largest value that it has read.

**A fix, not yet tried.** Move large values in pieces, or through one buffer.

**Test.** `test_reclaiming_large_values_keeps_a_merge_node_in_its_memory` in `tests/known/test_memory.py`.
