# PL2. Pipelined paced scans were refused in a resize

**Found by** a model acting as tester. **Fixed in part.**

**How it showed.** Up to 38 of 72 pipelined scans got `-CLUSTERDOWN` when a write node was added or restarted.

**Cause.** A node answers a client in order, so a slot's later refusals waited behind other slots' paced scans. [RD7](RD7-paced-scans-were-refused-in-a-resize.md) excused only the first.

**Fix.** While a client with a scan rate has scans at nodes, at most a third of the deadline counts for each sending of any of its commands.
While its scans are served, nothing counts of a wait for room for the reply, or of a stay that ends in "moved" or "needs room".

**Failed attempt.** With that alone, 120 scans waited over a minute in a real outage, since a node holds them then too. So a node's "unavailable" is excused only up to the last scan that was served.

**Cost.** An outage may take longer to refuse the commands of a connection that has paced scans under way.

**Test.** `PacedScans.APipelineOfSeveralTags*` got `-CLUSTERDOWN` without the fix. `PacedScans.TheyDoNotOutwaitAnOutage` failed with the first attempt.

**What remains.** When three write nodes restart in turn, 6 to 30 of 72 scans were still refused, in three runs of four. The cause is not known. The thirds of several sendings may add up while no scan is served.
