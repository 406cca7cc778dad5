# SL8. A controller that never knew a node purged past it

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester, after [OP2](OP2-a-purge-passed-a-forgotten-node.md).

**How it showed.** A node joined while one controller was down, and died. Everything then restarted on an empty etcd, with only that controller. The purge succeeded, and the dead node's log had 145 deleted values.

**Cause.** Only the other controller's folder listed the node. The purge did not wait for that controller, and a leader with a list of its own ignored the lists of others, and overwrote them.

**Fix.** A rebuild marks the cluster's record. While the mark stands, leaders take the nodes of every controller's list, and a purge waits and names the absent controllers.
It goes once a leader has heard every controller that nodes name, or at `tercet confirm-nodes`.

**Cost.** A field in the record, which a leader of 0.4.0 drops. After a rebuild, a controller that was long away may list nodes that were removed since, as it did when it led. They must be removed again.

**The rest, in 0.6.0.** Nothing marks an etcd that is restored from before the node joined, so such a leader still passed over it. Waiting for all controllers would let the death of one stop all purges.
Instead each node keeps in `node/known` the nodes of all its maps, and gives a purge those that the leader does not list. The leader enters them among the unerased folders, so `confirm-erased` and a return of the node work as for a removed one.

| Choice | Why |
|---|---|
| The process is kept with the name | By the name alone, an earlier node of that name that was erased would cover a later one. |
| A later removal of any process of the node counts too, by the time of day | Otherwise a node that was away during the other's restart and removal would fail the next purge. |
| Nodes ask which are erased 30 s after a removal, and not at the purge | The leader keeps only 1,024 erasures, and a cluster that scales with its surges may pass that between purges. |
| The leader sends a digest of its list | All names from all nodes would be about 500 MB at 4,000 nodes. A node whose map has the same nodes sends only those that have left. |

**What is left.** A node is missed if every node that has seen it is gone or on an older image too. If etcd and all controllers' folders are lost within 30 s of a removal, the next purge names the removed node though it is erased.

**Tests.** `PurgeUnderAStaleLeader.*`, and `PurgeOfAForgottenNode.*`, whose scenario was the expected failure of 0.5.0.

**Seen to fail** in a build whose rebuild sets no mark: the purge ended at once.
