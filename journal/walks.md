# SCAN while shards move

Area: scans. Kind: decision. State: current.

**Problem.** A node's `SCAN` listed the shards that it owned at the time of each call. A shard that moved from a node that the client
had yet to finish to one that it had finished, or did not know, was listed by neither. An export with `SCAN` and `GET` causes
such moves itself: its reads make one shard hot, and the balancer moves the others away. On a calm cluster it missed 609,965 of
640,000 keys, with no error.

Stock clients fetch the list of nodes once, keep a cursor for each, and share nothing between those cursors. So no node can tell
which walk a call belongs to, when that walk began, or which nodes it knows.

| Option | Verdict |
|---|---|
| Fix the node's set of shards in the cursor at `SCAN 0` | Covers moves during one node's walk, but not those between two nodes' walks, nor a node that joined after the client fetched its map. |
| An error if the map changed during the walk | The same gap, and a long export would never end on a busy cluster. |
| Stop the balancer while anyone walks | Failovers and drains still move shards. |
| Every node lists every shard | Right, but each key comes from every node. |
| Each node remembers the shards that it had, on its disk | Fails when the node returns with an empty disk: it can't tell that from being new. |
| **The controllers keep each shard's former nodes in etcd, and the map carries them** | Chosen. |
| As chosen, but a former owner first asks the present one whether any walk has passed it since | Fewer repeats after a move. It needs a memory of walks on every node, and still can't know which nodes the client has heard of. Not built. |

When the client fetched its map, each shard had an owner in it. That node lists the shard until at least `longest_walk` later,
whatever happens to either, and reads it through the present owner. The cursor needs no new state. The price is that a moved
shard's keys come twice for a day, which Redis's `SCAN` allows. A new leader starts the day again, since controllers share no clock.

Two more cases came out of reasoning about stale maps. A node lists a shard that is only proposed for it, because the client's map may
be newer than the node's. And every node lists a shard whose owner is down, because scripts pass over nodes that are marked as failed.

Release 0.4.0 [took the fourth option](bugs/W3a-a-walk-missed-keys.md#the-end-of-it) after all. The gateway made its price small, since a client of that sees one node.
