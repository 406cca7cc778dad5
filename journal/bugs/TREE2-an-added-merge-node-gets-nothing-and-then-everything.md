# TREE2: An added merge node gets nothing, and then everything

Area: control. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** A fourth merge node was added while the others were behind and a replaced backup was copying. It had no shard for 35 s, and then all 16. Writes fell from 1,800 to 230 a second.

**Cause.** `Round::Ready` moves no merger while any holder copies. The idle newcomer has room, so `RationFiles` halves the others' shares down to zero, and `Round::Rescues` then moves all their shards.

**A fix, not yet tried.** Move a merger while another holder is whole, and cut a share again only once the last cut has moved shards.

**Test.** `test_an_added_merge_node_gets_its_share_while_a_backup_copies` in `tests/known/test_copies.py`.
