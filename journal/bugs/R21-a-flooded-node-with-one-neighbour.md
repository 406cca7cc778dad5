# R21. A flooded node with one neighbour had no witnesses

Area: control. Kind: bug. State: fixed.

**Found by** a model reading the project's records. It was reasoned, and has been shown only in the simulator.

**How it showed.** A standby whose only neighbour was the owner had a very slow link, and its reports did not reach the leader.
It kept its vote, and status named no cause.

**Cause.** When a node's reports stop, the leader has the last two neighbours that vouched for it ping it. With one neighbour it
asked nobody. With one of the two dead it asked that one all the same, and a failed call never counts as a late ping.

**Fix.** Witnesses are chosen when they are needed (`Detector::WitnessesFor`): neighbours that are up, and then any node that is up
on another machine.

**Rejected.** Trusting a single witness, whose own link may be the slow one.

**Test.** `LoneNeighbour.IsEnoughToHaveASlowLinkNamedWhenNoReportGetsThrough`.

**Cost.** Up to two more connections for each silent node. A cluster with fewer than two other nodes up still goes by the node's own reports.
