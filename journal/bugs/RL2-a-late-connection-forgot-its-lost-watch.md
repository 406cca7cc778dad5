# RL2. A connection that opened late ran a transaction without its watch

**Found by** a model acting as tester. **Fixed in part.**

**How it showed.** Ruby's redis 4.8 watched a key, and the gateway stopped or crashed. That library connects again only for its next call, which came 12 s later. Its `EXEC` overwrote another client's `INCRBY`.
ioredis and valkey-glide did the same if a second stop took their next connection too.

**Cause.** A lost watch is remembered for ten minutes, but held only for connections that opened in the first ten seconds.

**Fix.** A [fence](../sender-fence.md) counts the watches that were cut off by a stop, a kill or a reset. Until as many connections have been refused a transaction by it, it holds for those that open at any time in the ten minutes.
The shared file also counts the open watches of each slot, so that a crash raises such a fence for their slots, and for every sender. The file has a new name, as its layout changed.

**Not chosen.** Holding for every later connection. A program that connects for each request would have all its plain transactions on that slot refused for ten minutes.

**Cost.** For each watch that was cut off, one innocent transaction on its slot may be refused. A watch costs two atomic changes in the shared file.

**What is left.** A late connection does not say whose sequel it is, as in [A1](A1-repeats-that-the-gateway-did-not-recognise.md). So the transaction still runs if other connections of its sender have used the refusals up, and after a crash any sender can.
It also runs if the client's side closed the connection, if the late connection watches other keys, or if a power cut lost the counts.

**Tests.** `test_a_library_that_connects_again_after_the_fence*` and `GatewayLosesAConnection.AWatchThatWasCutOff*` had the transaction run without the fix.
`test_a_late_transaction_does_not_run_without_its_watch*` is the expected failure of what is left.
