# SL8. A controller that never knew a node purged past it

**Found by** a model acting as tester, after [OP2](OP2-a-purge-passed-a-forgotten-node.md). **Fixed in part.**

**How it showed.** A node joined while one controller was down, and died. Everything then restarted on an empty etcd, with only that controller. The purge succeeded, and the dead node's log had 145 deleted values.

**Cause.** Only the other controller's folder listed the node. The purge did not wait for that controller, and a leader with a list of its own ignored the lists of others, and overwrote them.

**Fix.** A rebuild marks the cluster's record. While the mark stands, leaders take the nodes of every controller's list, and a purge waits and names the absent controllers.
It goes once a leader has heard every controller that nodes name, or at `tercet confirm-nodes`.

**Cost.** A field in the record, which a leader of 0.4.0 drops. After a rebuild, a controller that was long away may list nodes that were removed since, as it did when it led. They must be removed again.

**What is left.** Nothing marks an etcd that is restored from before the node joined, so under such a leader the purge still passes over the node. So it does if every folder that listed the node is lost, or after a wrong `confirm-nodes`.
Waiting for all controllers under every leader would cure the first, but then the death of a leader would stop all purges until it returned. Nodes could keep the list on their disks. Neither was built.
`test_a_purge_waits_for_a_node_that_is_newer_than_etcd_and_the_leaders_folder` is expected to fail.

**Tests.** `PurgeUnderAStaleLeader.*`.

**Seen to fail** in a build whose rebuild sets no mark: the purge ended at once.
