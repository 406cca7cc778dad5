# TREE3: A shard that has lost a file stops its neighbours

Area: storage. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** One file was bad on every holder. Its shard went on taking writes until the owner's debt neared the limit, and three sound shards then fell from 96 writes a second to 1.

**Cause.** An owner drops its top only when a holder is whole, and `Admission` has one budget for the node.

**A fix, not yet tried.** Refuse writes to a shard whose debt can't drain once it has used its share, and keep that debt out of the others' brake.

**Test.** `test_a_shard_that_has_lost_a_file_stops_no_other` in `tests/known/test_copies.py`.
