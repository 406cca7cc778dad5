# US1. A gateway's question waited for a node that had died

Area: gateway. Kind: bug. State: fixed.

**Found by** a model reading the gateway. It was known that `INFO all` took the whole deadline just after a write node's death. The cause had a second victim.

**Cause.** A question that names a node waited out trouble as a client's command does. But a command waits for a failover, and no failover brings that node back.
The pages of `SCAN`, `DBSIZE` and exports named a backup in this way for a `backups-only` user. So the loss of any one of four backups ended billing's walk with `-CLUSTERDOWN` after 10 s, though every shard had another.

**Fix.** A page now names its shard, and the router picks a backup anew at each try, as it does for a key. Only `INFO` still names nodes. It waits a second for each, skips those that the chart has meanwhile marked as down, and stops after three failures.
Giving up at the first refused dial would be quicker, but would miss a node that the gateway reaches only by way of another.

`BackupsOnly.AWalkGoesOnAtAnotherBackupWhenOneFails` and `FindingTheCause.InfoDoesNotWaitOutANodeThatHasFailed` both failed before.
