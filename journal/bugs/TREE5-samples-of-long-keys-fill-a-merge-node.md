# TREE5: Samples of long keys fill a merge node

Area: storage. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** With keys of 4,000 bytes in 256 shards, a merge node with `--memory=256MiB` took over 400 MiB for 83 MiB of files.

**Cause.** `GarbageEstimator::Update` keeps up to 256 whole keys for each run, under no budget.

**A fix, not yet tried.** Give the samples a budget in bytes.

**Test.** `test_long_keys_keep_a_merge_node_in_its_memory` in `tests/known/test_memory.py`.
