# W3d. A walk missed keys when etcd was rebuilt

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing the answers of a real cluster.

**How it showed.** A node joined, and the cluster restarted on an empty etcd. The walk missed 115 of 400 keys.

**Cause.** Former nodes were only in etcd and in running nodes.

**Fix.** [One rule for all walks](W3a-a-walk-missed-keys.md), with its cost. A node asks no memory but its own.

**Test.** `Walks.EveryProcessRestartsOnAnEmptyEtcd`.
