# SO3: A place that had lost its label was claimed by another cluster

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** The label of one cluster's archive was deleted. `archive start` of a second cluster wrote its own label there and succeeded, and the first cluster's snapshots then counted as foreign.

**Cause.** A place with no label passed for empty.

**Fix.** Before it writes a label, the command reads the head of the newest snapshot and of the first shard's newest base. It refuses if one is of another cluster, or is damaged. A cluster can still label its own archive again.

**Cost.** Two listings when a place is first used.

**Test.** `test_a_place_that_lost_its_label_gets_a_new_one_only_from_its_own_cluster`, which fails with the program of 7e721c43.
