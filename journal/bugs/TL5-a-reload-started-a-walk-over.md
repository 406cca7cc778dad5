# TL5. A reload of the gateway started a whole walk over

Area: scans. Kind: bug. State: fixed.

**Found by** a model acting as tester. In a cluster with passwords, 15,000 of 20,000 keys came twice.

**Cause.** The new process read the cursor before it had a chart, so by zero shards. Without passwords the anonymous login had fetched one already.

**Fix.** With no chart, `SCAN` first asks for the empty page past the last shard, which waits for one.

**Test.** `Keyrings.AWalkRepeatsOnlyItsShardAfterATakeOver`.
