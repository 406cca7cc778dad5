# TREE9: Nothing old expires while a merge node is awaited

Area: storage. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** A merge node was down. 95 s after all but 4 MiB had expired, a backup still had 33 of its 62 MiB. With the node up that took 1 s.

**Cause.** For ten minutes the substitute puts off copying the old runs, and so can't merge them. `DecideDeferral` ends that wait for new bytes, and not for garbage.

**A fix, not yet tried.** Let expired and deleted bytes end the wait too.

**Test.** `test_data_expires_from_the_disks_while_a_merge_node_is_awaited` in `tests/known/test_full_holders.py`.
