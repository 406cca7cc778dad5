# W3g. `scanIterator` of node-redis missed keys with no fault

**Found by** a model testing the clients.

**How it showed.** The third node was removed or stopped near the end of the second node's walk, which missed 85 or 115 of 600 keys.

**Cause.** As in W3f, but the cursor had already passed most of the shards that moved.

**Fix.** [One rule for all walks](W3a-a-walk-missed-keys.md), with its cost. A walk goes back for them.

**Test.** `Walks.TheClientPassesOverANodeThatHasLeft`, `ShardElsewhere.IsListedByAWalkThatHadPassedItHoweverLongThatTakes`.

**What is left.** No node is asked anything after the last page of the last but one, so none can make up for a node that the client then skips. By its code, node-redis picks the next node as it
takes that page, and raises an error if the node leaves later. So its map must have dropped the node before the one that gave the page had heard of the move. In a planned move it now gets its map from the leaving node,
which [still lists itself](C6-node-redis-drops-commands-to-a-leaving-node.md). `test_a_walk_is_whole_though_its_last_node_leaves_before_its_turn` skips the node outright, and is expected to fail.
