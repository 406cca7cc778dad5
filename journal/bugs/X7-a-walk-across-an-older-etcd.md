# X7. A walk missed keys when etcd came back older

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** The cluster restarted on a snapshot from two owners earlier. The walk missed 195 of 400 keys.

**Cause.** The controller took only the snapshot's owner for a former node, and not those in between.

**Fix.** [One rule for all walks](W3a-a-walk-missed-keys.md), with its cost. Epochs that a node has not seen count as a move.

**Test.** `ShardElsewhere.IsListedAfterEpochsThatThisNodeHasNotSeen`, `Walks.EveryProcessRestartsOnAnEmptyEtcd`.
