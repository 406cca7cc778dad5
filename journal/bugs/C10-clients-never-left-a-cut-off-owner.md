# C10. Stock clients never left an owner that was cut off and replaced

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. For ioredis it came with the fix of [W9b](W9b-one-shard-made-redis-py-repeat-a-pipeline.md); node-redis and the pipelines of redis-py did it in 0.2.0 too.

**How it showed.** A write node was cut from the cluster, but not from its clients. Its shards failed over, and the clients failed every command for them for as long as the cut lasted.

**Cause.** Only `-MOVED` makes libraries fetch the map. The node gave one only to a command that was alone on its connection, named itself in it, and then gave out its own stale map.

**Fix.** A write node that hears no controller and misses most of its neighbours takes itself for cut off. Where it would give a named library `-CLUSTERDOWN`, it gives `-MOVED` to another write node, and for 5 s after that it refuses such clients
`CLUSTER SLOTS`. A connection that has had `-CLUSTERDOWN` already is closed, since no redirect may pass that ([W13](W13-a-redirect-passed-an-outage.md)). A client with no name can see the error for itself, and keeps getting it, with every third as `-MOVED`.

**Tests.** `CutOff.*` in `tests/resp/ordering_test.cc`. In one run of the case above, the last failure of redis-py, node-redis and ioredis came 1.7, 1.8 and 3.2 s after the failover.

**Cost.** If nobody else serves the slot either, a read goes to and fro, and reports too many redirects in place of the cause. The first form of this fix
caused [W16](W16-a-detour-let-an-older-write-win.md) and [C12](C12-two-cut-off-nodes-sent-a-client-to-and-fro.md).

**What is left.** redis-py 4.3.4 gives no name, so its pipelines stay. A node that is cut off together with half of its neighbours or more has only the `-MOVED` for every third refusal.

**What we set aside.** Doing this for every client: when all of a node's peers are frozen, `-CLUSTERDOWN` is the true answer, and programs look for it.
