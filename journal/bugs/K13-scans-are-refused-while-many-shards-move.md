# K13. With thousands of shards, scans are refused after an orderly restart

**Still open.** No fix has been tried.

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

**Cause,** from reading. An attempt needs every shard to serve in one epoch from its cut to its check (`src/scan/participant.cc`). A returning node takes back about 1,400 shards, a few at a time, and
if that lasts for 6 s without a gap, every attempt fails.

**Ways to fix it.** Have the controller leave gaps between planned moves, or don't count the time of planned moves against a scan.

**Test.** `test_scans_are_answered_while_a_restarted_node_takes_back_many_shards`, in `tests/known/test_scans.py`. It is expected to fail on busy cores.

**Meanwhile,** send the scan again. It changes nothing, and no answer was cut short.
