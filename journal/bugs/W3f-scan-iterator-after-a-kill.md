# W3f. `scanIterator` of node-redis missed keys after a kill

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing the answers of a real cluster.

**How it showed.** The third node was killed while the second was walked. The walk missed 50 of 400 keys.

**Cause.** node-redis takes each next node from its newest map, so it skipped the dead one, and some of its shards had gone to the first.

**Fix.** [One rule for all walks](W3a-a-walk-missed-keys.md), with its cost. Every write node lists a shard that has moved.

**Test.** `Walks.TheClientPassesOverANodeThatHasLeft`.
