# PL2. Pipelined paced scans were refused in a resize

Area: scans. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** Up to 38 of 72 pipelined scans got `-CLUSTERDOWN` when a write node was added or restarted.

**Cause.** A node answers a client in order, so a slot's later refusals waited behind other slots' paced scans. [RD7](RD7-paced-scans-were-refused-in-a-resize.md) excused only the first.

**Fix.** While a client with a scan rate has scans at nodes, at most a third of the deadline counts for each sending of any of its commands.
While its scans are served, nothing counts of a wait for room for the reply, or of a stay that ends in "moved" or "needs room".

**Failed attempt.** With that alone, 120 scans waited over a minute in a real outage, since a node holds them then too. So a node's "unavailable" is excused only up to the last scan that was served.

**Cost.** An outage may take longer to refuse the commands of a connection that has paced scans under way.

**Test.** `PacedScans.APipelineOfSeveralTags*` got `-CLUSTERDOWN` without the fix. `PacedScans.TheyDoNotOutwaitAnOutage` failed with the first attempt.

## Restarts in turn

When three write nodes restarted in turn, 6 to 30 of 72 scans were still refused. The simulator showed it on 40 draws of 40, and a trace gave two causes.

- A node serves four scans, and then none until the rate has paid for them. Time was excused only up to the last scan that was served, so those rests added up.
  Now a stay that ends in "moved" never counts once its slot is in trouble. Nor does a wait for room while scans rest at nodes, unless a link was lost or a node refused for another reason since the last was served.
- A node told that a slot had moved only when the scan's turn came. At 100 kB a second it had stopped by then, so two orderly restarts passed for [two owners that the scan had felled](CM1-one-transaction-felled-every-write-node.md). Now the scan at the head of the queue is turned back at once.

**Failed attempt.** Excusing the wait for room whenever any scan was under way: in a real outage, 120 scans had no reply in 20 minutes. They get their errors after 25 s, as before.

**Tests.** `LargePacedScans.TheySeeNothingOfRestartsInTurn` got `-CLUSTERDOWN` on 8 draws of 8 with either half of the fix taken out. `LargePacedScans.TheyDoNotOutwaitAnOutage` failed with that attempt.

**What still counts.** A crash costs each waiting scan a third of its deadline, and no scan goes to a third owner after two have crashed with it. Nodes of 0.4.0 still keep a moved scan until its turn.
