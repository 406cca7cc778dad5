# R18. A full cluster can't delete its way out after a change of leader

**Still open.** No fix has been tried.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. The only merge node filled up, died, and returned while the controller restarted. It got no
shard. Every key was deleted, and 30 s later all writes still got "full; delete keys". With two backups in place of one,
the cluster recovered.

**Cause.** A full node takes only shards that it held before, and only the leader's memory says which those are
(`src/control/placement/staffing.cc`).

**A way to fix it.** Have nodes report the shards whose files they keep. Full backups have the same gap.

**Test.** `test_a_full_cluster_deletes_its_way_out_after_a_change_of_leader`, in `tests/known/test_full_disks.py`. It is
expected to fail.
