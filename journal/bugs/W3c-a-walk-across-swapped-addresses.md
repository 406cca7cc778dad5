# W3c. A walk missed keys when two nodes swapped addresses

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing the answers of a real cluster.

**How it showed.** The cluster restarted between two addresses, with each node at the other's. The walk got one node's keys twice, and missed 200 of 400.

**Cause.** Former nodes were kept by id, and a change of address left no trace.

**Fix.** [One rule for all walks](W3a-a-walk-missed-keys.md), with its cost. A process that has just started has seen nothing stay, and a change of address counts as a move.

**Test.** `ShardElsewhere.IsListedAfterItsOwnerChangesAddress`, and the fault `relocate` of the simulator.
