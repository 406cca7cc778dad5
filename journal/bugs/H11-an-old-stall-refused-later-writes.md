# H11. An old stall made a later move refuse writes

Area: log. Kind: bug. State: fixed.

**Found by** a model testing for outages in the log.

**How it showed.** Commits stalled for some seconds, and resumed in the same epoch. When a node was added later, four of eight writes got `-CLUSTERDOWN` within 10 ms, where they should have waited out the move.

**Cause.** The write queue notes that its shard is down, so that later writes need not wait in vain. Only a queued write cleared that, and plain writes to a ready shard are never queued.

**Fix.** Every commit clears it. A stall can end in no other way within its epoch.

**Test.** `Fencing.AStallThatHasEndedDoesNotMakeALaterMoveRefuseWrites`.

**Cost.** Two stores for each batch.
