# UC3. The loss of one of two zones stopped the reads that should go on

Area: control. Kind: bug. State: fixed.

**Found by** a model acting as tester of the core. No answer was wrong.

**How it showed.** Five nodes of one zone were killed together. Shards whose owner and another member were in the other zone should have answered reads, and often did not.

**Cause.** The nodes are found down one after another. At the first, the leader proposed an epoch with another node of the dead zone. That sealed the old epoch, and the new one could not open.

**Fix.** The leader notes when a node of each zone was last found down. It proposes a change to a shard that serves only if the members known to have outlived that moment span two zones. It probes the others, and their answer starts the change at once.
A report, or a neighbour's word, counts only 1.2 s after that moment, since an earlier one may have been under way. A shard that does not serve has nothing to lose, and does not wait.

| Not chosen | Why |
|---|---|
| Wait a moment before a dead member is replaced from its own zone | Writes need that zone, so every single death would pause them for that much longer. |
| The new owner calls its members before it seals | It adds a round trip to every epoch change. |

**Cost.** In two zones, one probe's round trip before a dead member is replaced.

**Limit.** A node that answers and then dies within the epoch change still leaves its shard sealed. That is a second fault, a moment after the first.

**Test.** `DyingZone.StopsNoReadsInTheOtherThoughItsNodesAreFoundDownOneAfterAnother`, which failed before.
