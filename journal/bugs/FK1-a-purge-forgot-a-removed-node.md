# FK1. After a loss of etcd, a purge no longer named a node that was removed with its data

**Found by** a model acting as tester, as it tried to break the fix of [PU2](PU2-a-drained-node-kept-erased-data.md).

**How it showed.** A write node died and was removed. The cluster later restarted on an empty etcd. A purge said that no node was known to have been removed with data, while that node's log had every deleted value.

**Cause.** The purge read the removals in etcd, which exist to keep a process out. They also went when a new node took the name, and past 4,096.

**Fix.** Such removals have a page in the [order book](OP8-R60-O5-one-rule-for-drain-orders.md), which etcd and every controller's folder keep. An entry names the process, so a new folder under the same name does not end it. It ends only when a folder that has kept
that process's log joins again, since a purge then reaches it. No entry that stands is ever dropped. A purge ends only after the leader has compared its book with the other controllers'.

**A hole in the fix (GK4).** A tester let the node rejoin and die, and restored etcd from before the rejoin. The book said that the purge would reach it, and etcd kept it off the list. A node that has rejoined and is not listed is now named too.

**Not chosen.** Failing the purge for as long as such an entry stands. Nothing can ever tell the cluster that a disk which is away has been erased, so that would need a second order beside `remove`, which already says that the folders must be erased.
Every nightly purge of a cluster that had ever lost a machine would also begin to fail at the upgrade. A purge does wait for any node that no operator has removed.

**Cost.** About 50 bytes for each such node, for good. The purge goes on naming it after its disk is erased.

**Limits.** If etcd and every controller's folder are lost at once, nothing remembers. The purge says where the record is kept.

**Tests.** `PurgeAfterARemoval.*`.
