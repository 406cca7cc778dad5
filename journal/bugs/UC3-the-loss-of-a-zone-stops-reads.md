# UC3. The loss of one of two zones can stop the reads that should go on

**Found by** a model acting as tester of the core. **Still open.** No answer is wrong.

**How it shows.** Five nodes of one zone are killed together. Shards whose owner and another member are in the other zone should answer reads, and often do not.

**Cause.** The nodes are found down one after another. At the first, the leader proposes an epoch with another node of the dead zone. That seals the old epoch, and the new one can't open.

**Why it is not fixed.** These were only reasoned about.

| Idea | What is wrong with it |
|---|---|
| Wait a moment before a dead member is replaced from its own zone | Writes need that zone, so every single death would pause them for that much longer. A zone that dies more slowly still does it. |
| The new owner calls its members before it seals | That would do, but for a death between the two steps. It adds a round trip to the epoch change, whose timing many tests hold. |

**Test.** `KnownZoneLoss.ItsNodesAreFoundDownOneAfterAnother` is expected to fail.
