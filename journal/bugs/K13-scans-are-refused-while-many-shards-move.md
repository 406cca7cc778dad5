# K13. With thousands of shards, scans were refused after an orderly restart

Area: scans. Kind: bug. State: fixed.

**Found by** a model that listed the manual's promises, and shown by a model checking the manual against the program.

**How it showed.** A local cluster had three write nodes, two merge nodes and three backups, under the rollout mix at 20,000 writes/s. Two clients sent `PREFIX {m0000 LIMIT 10`, which
crosses shards, with 50 ms between calls. One write node at a time got SIGTERM, and was started again 6 or 10 s later. Some scans then got
`-CLUSTERDOWN the scan got no snapshot of all shards in 6 s: shard N is changing hands`. The runbook promises only redirections.

| Shards | Restarts | Those with a refused scan | Scans refused | Slowest scan |
|---|---|---|---|---|
| 4,096 | 5 | 4 | 11 of about 4,200 | 6.1 s |
| 64 | 4 | 0 | 0 of about 2,700 | 1.9 s |

In the four restarts that were timed apart, every refusal came after the node had returned, and none while it left. One addition and one removal with 4,096 shards refused nothing, but held a scan for 3.9 and 2.9 s.
Other work kept the machine's 32 cores at a load average of 60 to 110, and it was not tried on a quiet one. An earlier try, with one added node and much debt, had shown nothing.

**Cause.** An attempt needs every shard to serve in one epoch from its cut to its check (`src/scan/participant.cc`). A returning node takes back about 1,400 shards, a few at a time, and
if that lasts for 6 s without a gap, every attempt fails.

**Fix.** The controller leaves a gap when a scan needs one. A node reports that it has a scan which has met a move and is older than `request_timeout`. While any node does, no change begins that can wait: joins, drains, new holders
and balance (`control/shards/lull.h`). Failovers, restored votes and the hand-over of a node that stops are not held. A scan may be held up for good, by a shard that is stuck, so lulls spend an allowance of 4 s, which
returns at twice that rate between them.

On real processes, with 4,096 shards and three restarts each:

| | Load average, on 32 cores | Scans refused | Slowest answered scan |
|---|---|---|---|
| Before | 240 to 300 | 5, in all three restarts | 5.9 s |
| After | 130 to 160 | 0, with 17 lulls | 5.3 s |

The loads differ, but both are above that at which the bug first showed. If the changes under way take over 4 s to end, a scan is still refused.

**Tests.** `ScanInResize.NoneIsRefusedThoughMovesWouldLeaveNoGapForLongerThanAScanMayTake`, `Pacing.MovesPauseForAScanThatTheyHoldUpUntilItEnds` and `Pacing.AScanThatIsHeldUpForGoodStopsNoMoveAndDelaysNoRepair`.

**Cost.** A node's share changes later by the length of the lulls, so by up to three times while scans keep starving. That was not measured, and nothing changes in a cluster whose scans end within 1.5 s. A report has one more field,
which 0.2.0 ignores; its nodes ask for no lull.

**What was set aside.** Not counting the time of moves against a scan is simpler, but a scan is promised to end within 6 s. Fixed gaps would slow every cluster, and no length suits both a quiet machine and a starved one.

## In an orderly stop

With 2,048 shards and syncs of 100 ms, scans were still refused while a write node stopped. Every shard of which it was a member must change, no lull holds those changes, and at 64 for each owner at a time they outlasted a scan.
Holding them would leave logs with two members for longer. So in a lull they go the other way: they get the 512 places of a failover, and are over sooner. Their turns still apply. `ScanInOrderlyStop.*` shows it.
