# W3g. `scanIterator` of node-redis missed keys with no fault

**Found by** a model testing the clients.

**How it showed.** The third node was removed or stopped near the end of the second node's walk, which missed 85 or 115 of 600 keys.

**Cause.** As in W3f, but the cursor had already passed most of the shards that moved.

**Fix.** [One rule for all walks](W3a-a-walk-missed-keys.md), with its cost. A walk goes back for them.

**Test.** `Walks.TheClientPassesOverANodeThatHasLeft`, `ShardElsewhere.IsListedByAWalkThatHadPassedItHoweverLongThatTakes`.
