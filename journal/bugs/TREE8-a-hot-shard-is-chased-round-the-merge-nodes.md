# TREE8: A hot shard is chased round the merge nodes

Area: control. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** One tag took more overwrites than any merge node could merge. Each node that held it was called slow and lost all its shards, three times in 140 s. 400 MiB were copied for 130 MiB of data.

**Cause.** `RationFiles` does not ask whether one shard is why a node holds hand-offs back, and `Leveller` gives all shards one weight.

**A fix, not yet tried.** Weigh shards by their hand-offs, and stop when a relief has not helped.

**Test.** `test_a_hot_shard_is_not_chased_round_the_merge_nodes` in `tests/known/test_copies.py`.
