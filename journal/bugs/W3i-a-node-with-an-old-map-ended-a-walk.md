# W3i. A node with an older map than the client's ended a walk without a dead node's keys

Area: scans. Kind: bug. State: fixed.

**Found by** a model that tried to prove the rest of [W3g](W3g-scan-iterator-after-a-removal.md) beyond a server's reach, and found a case that the proof did not cover.

**How it showed.** On real processes, a client had walked `write-1`, and all but the last page of `write-2`. That node was cut off from the controller, and `write-3` was killed 0 to 2.5 s later. The client took a new map from
`write-1` and, as node-redis does, passed over the node that it lacked. The last page ended the walk, which had missed 184 of 600 keys, in 5 runs of 5. Without the cut it missed none.

**Cause.** A node left a shard to its owner on the word of its own map, and takes 4 s to find that it hears no controller. Meanwhile the client's map could be the newer one.

**Fix.** Before a write node returns cursor 0, it reads one shard at each owner to which it has left any (`Whereabouts::Witnesses`). An owner that serves after the request has arrived was in every map that the client can have had when it sent it.
If one is silent for 1 s, the client gets an empty page and asks again. Within 5 s the node has either heard from a controller or knows that it hears none, and the [usual rule](W3a-a-walk-missed-keys.md) decides. So after that
time a silent owner is passed over, and a broken link between two owners fails no walk.

**Tests.** `Walks.TheClientsMapIsNewerThanThatOfTheLastNode` misses 70 of 200 keys without the fix. `Walks.ABrokenLinkBetweenTwoOwnersDoesNotFailAWalkOfShardsThatHaveStayed` holds the other side. The real case now
gets `-CLUSTERDOWN` for as long as the cut lasts.

**Cost.** A node's last page takes a round trip to each other write node that it has left a shard to, one after another, and 6 s if it can't reach one. Time was not measured. No format changed: owners of 0.2.0 answer the same read.
Backups ask nobody, since no client that we know takes each next backup from a newer map.

**What failed, or was set aside.**

- Waiting for a silent owner inside one call. That took 6 s, and the simulator's client gives up after 5 s, so one broken link kept every walk from ending.
- Listing the shards of any owner that this node suspects. It knows only of its neighbours, and each passing suspicion would repeat keys in a quiet cluster.
- Asking the controller whether the map is current. That puts it in the path of a read, and stops walks for 4 s whenever it dies.
