# N1. One machine counted as two zones

Area: control. Kind: bug. State: fixed.

**Found by** a model testing [I1](I1-a-machine-named-on-some-nodes.md).

**How it showed.** One node of a machine had `--zone hall-x`, and the others `hall-b`. Status counted both zones and had no trouble. A copy on that node passed for the second zone of a write whose other copy was in `hall-b`.

**Cause.** A zone that was given always stood, though the leader knew that the nodes shared a machine.

**Fix.** A machine is in the zone that most of its nodes were given, and on a tie in the first by its bytes. The majority may be wrong, so status has the trouble `two-zones` until the flags agree.
It also has `misplaced` for each node that waits for its turn to move. At 10 s a node that can take minutes, and status had said `Healthy` throughout.

**Not chosen.** Refusing the odd node would keep a machine from ever moving to another zone one node at a time.

**Test.** `SharedHost.AMachineIsInTheZoneThatMostOfItsNodesAreGiven`.

**Cost.** The first node of a machine that is given a new zone stays in the old one until most have followed.
