# FK1. After a loss of etcd, a purge no longer named a node that was removed with its data

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester, as it tried to break the fix of [PU2](PU2-a-drained-node-kept-erased-data.md).

**How it showed.** A write node died and was removed. The cluster later restarted on an empty etcd. A purge said that no node was known to have been removed with data, while that node's log had every deleted value.

**Cause.** The purge read the removals in etcd, which exist to keep a process out. They also went when a new node took the name, and past 4,096.

**Fix.** Such removals have a page in the [order book](OP8-R60-O5-one-rule-for-drain-orders.md), which etcd and every controller's folder keep. An entry names the process, so a new folder under the same name does not end it. It ends only when a folder that has kept
that process's log joins again, since a purge then reaches it. No entry that stands is ever dropped. A purge ends only after the leader has compared its book with the other controllers'.

**A hole in the fix (GK4).** A tester let the node rejoin and die, and restored etcd from before the rejoin. The book said that the purge would reach it, and etcd kept it off the list. A node that has rejoined and is not listed is now named too.

**Naming was not enough.** At first the purge named such nodes and exited with 0, so that no nightly purge would begin to fail at the upgrade. But a script reads only that code, and the names stayed for good, which taught people to skip them.
Now the purge erases all that it reaches, and then fails while an entry stands or a node has files in `set-aside/`. `tercet confirm-erased NAME` ends the node's entries, and returns once etcd and the controllers' folders have that.
It is not a flag of `purge`, where it would stay in a script and speak for the next disk of that name.

**Cost.** One more command after the removal of a dead node. Release 0.4.0 erased nothing at the end of a drain, so after the upgrade each node that it removed needs one too.

**Limits.** If etcd and every controller's folder are lost at once, nothing remembers. The purge says where the record is kept.

**Tests.** `PurgeAfterARemoval.*`, `Purge.NamesTheRemovedNodes*`, and `test_it_fails_until_a_removed_nodes_folder_is_confirmed_erased`.

**Seen to fail** at a999a71e in a build in which a purge does not fail, or `confirm-erased` enters nothing, or answers before that is stored (the simulated tests).
