# TREE6: One crash makes a full cluster unreadable

Area: storage. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** Holders with equal disks were filled until writes were refused. They took 136 MiB, though a backup had room for 107, and every shard was left with one whole tree. When a merge node then died, a quarter of the keys got `-CLUSTERDOWN` until another was added.

**Cause.** Once the backups are full, `Staffing::FindSecondCopy` picks a merge node as a stand-in, which takes new files and no old ones. Its room counts toward admitting writes, so the second copy ends up split between nodes. `Trees::Find` reads only whole trees.

**A fix, not yet tried.** Admit writes only while two holders can keep each shard whole, or let a holder read what it lacks at its peers.

**Test.** `test_a_full_cluster_is_readable_after_one_crash` in `tests/known/test_full_holders.py`.
