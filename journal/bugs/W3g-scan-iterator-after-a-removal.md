# W3g. `scanIterator` of node-redis missed keys with no fault

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing the clients. **Fixed** in 0.4.0, where [every node lists every shard](W3a-a-walk-missed-keys.md#the-end-of-it).

**How it showed.** The third node was removed or stopped near the end of the second node's walk, which missed 85 or 115 of 600 keys.

**Cause.** As in W3f, but the cursor had already passed most of the shards that moved.

**The fix of 0.3.0.** [One rule for all walks](W3a-a-walk-missed-keys.md), with its cost. A walk goes back for them.

**Test.** `Walks.TheClientPassesOverANodeThatHasLeft`, `test_any_one_node_lists_every_key`.

A node whose own map was late could still end the walk too soon. That is [W3i](W3i-a-node-with-an-old-map-ended-a-walk.md), and is fixed. In a planned move node-redis gets its map from the leaving node,
which [still lists itself](C6-node-redis-drops-commands-to-a-leaving-node.md).

## What that left

A client walks nodes 1 and 2 of a quiet cluster. In run A, node 3 then leaves and the client passes it over. In run B it stays, and is walked.

The runs are the same until node 2 has sent its last page, so nodes 1 and 2 have given the same replies in both. In run A no node is asked anything after that. So A is whole, or has an error, only if B has got node 3's keys from another node too, or has
an error. That would hold for every walk of every quiet cluster, which is promised each key once. Keeping node 3 in the maps until all walks have ended is no way out either: no node knows that a walk is under way between two nodes' turns, and a dead
node that stays listed makes clients wait to connect to it.

By its code, node-redis picks the next node as it takes the last page, and raises an error if that node leaves later. So it misses keys only if all of this happens between node 2's last read of node 3 and the client's taking the page:
node 3 loses its last shard, and the client fetches a map from another node and takes that in first. A client that keeps its list, as redis-py does, gets an error from the node that has gone.
