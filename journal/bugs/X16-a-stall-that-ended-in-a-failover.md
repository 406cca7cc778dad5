# X16. A stall that ended in a failover made the shard's return refuse writes

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the fix of H11 on real processes.

**How it showed.** A write node was cut off for 6 s while clients still tried it. When it got its shards back, 7 to 27 s later, writes that reached it during the move got `-CLUSTERDOWN`
within 3 ms, where they should have waited.

**Cause.** The write queue notes that its shard is down, so that later writes need not wait in vain. H11's fix cleared that at each commit. But a stall can also end with the shard
moving away, and the queue outlives that.

**Fix.** It is also cleared once the shard has settled on another node.

**Test.** `Owner.AStallThatEndedInAFailoverDoesNotMakeTheShardsReturnRefuseWrites`.

**Cost.** None.
