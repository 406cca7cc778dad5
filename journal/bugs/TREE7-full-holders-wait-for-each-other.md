# TREE7: Full holders wait for each other

Area: storage. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** With full disks, 70% of the keys were deleted while a merge node was down for 15 s. In about half of the tries the disks stayed full with every node up, a shard kept one copy, and writes could stay refused.

**Cause.** A holder keeps its stale tree until two others are whole (`ShardManifestOwner::CanSpare`), and an install needs only one second copy. So all but the merger can fall behind, and none has room for the new tree beside the old.

**A fix, not yet tried.** Release each old file once all that replaces it is verified on two machines.

**Test.** `test_full_holders_recover_once_most_keys_are_deleted` in `tests/known/test_full_holders.py`.
