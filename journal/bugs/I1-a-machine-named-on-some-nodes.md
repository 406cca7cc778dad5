# I1. A host was two machines if only some of its nodes had `--machine`

Area: control. Kind: bug. State: fixed.

**Found by** a model testing deployments.

**How it showed.** A write node and a merge node had `--machine host-7`, and a backup on the same host had not. Status was healthy, and five writes of five were acknowledged with both copies on that host.

**Cause.** A node that was given a machine did not report its kernel, so nothing tied the others to it. Zones had the same gap: a node with no `--zone` was in a zone of its own, though its neighbour on the machine had one.

**Fix.** Every node reports its kernel, its host name and what it was given. A node with no machine takes that of a node on its kernel, and one with no zone takes that of its machine. The kernel goes in a new
field, since a controller of 0.3.0 would overrule `--machine` if it found one in the old.

The hard order is the other one, where the node with no flag is already placed. A process can't change its machine, which placements name.

| Option | Outcome |
|---|---|
| The newcomer takes the machine of the running node | No restart. But a second virtual machine with the same `--machine`, already placed, is then apart from the newcomer, against the operator's word. |
| Refuse the newcomer | The node that has the right flag is the one that stays out, also in the middle of an upgrade. |
| Stop the running node, and let its supervisor start it | It is a crash to clients, and without a supervisor it stays down. |
| The running node hands over and [starts again in its process](N2-a-node-could-not-start-again.md) | Chosen. The process id stays. Nodes do so one at a time, 10 s apart, and the newcomer gets no duty until its host is one machine. |

**Tests.** `SharedHost.*`, and `test_a_running_node_follows_one_that_is_given_a_machine` on real processes.

**Cost.** Adding `--machine` or `--zone` to one node restarts the others of its host that have none.

**What is left.** Nodes of one kernel that are given different machines stay apart, because local clusters and tests need that. A node with no flag beside them joins one of them. Status points them out.
