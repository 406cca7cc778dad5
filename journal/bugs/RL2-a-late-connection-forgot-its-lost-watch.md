# RL2. A connection that opened late ran a transaction without its watch

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model acting as tester. **Fixed in part.**

**How it showed.** Ruby's redis 4.8 watched a key, and the gateway stopped or crashed. That library connects again only for its next call, which came 12 s later. Its `EXEC` overwrote another client's `INCRBY`.
ioredis and valkey-glide did the same if a second stop took their next connection too.

**Cause.** A lost watch is remembered for ten minutes, but held only for connections that opened in the first ten seconds.

**Fix.** A [fence](../sender-fence.md) counts the watches that were cut off by a stop, a kill or a reset. Until as many connections have been refused a transaction by it, it holds for those that open at any time in the ten minutes.
The shared file also counts the open watches of each slot, so that a crash raises such a fence for their slots, and for every sender. The file has a new name, as its layout changed.

**Cost.** For each watch that was cut off, one innocent transaction on its slot may be refused. A watch costs two atomic changes in the shared file.

**What is left.** A late connection does not say whose sequel it is, as in [A1](A1-repeats-that-the-gateway-did-not-recognise.md). So the transaction still runs if other connections of its sender have used the refusals up, and after a crash any sender can.
It also runs if the client's side closed the connection, if the late connection watches other keys, or if a power cut lost the counts.

**Tests.** `test_a_library_that_connects_again_after_the_fence*` and `GatewayLosesAConnection.AWatchThatWasCutOff*` had the transaction run without the fix.
`test_a_late_transaction_does_not_run_without_its_watch*` is the expected failure of what is left.

## Why the rest has no fix

In each case there is a twin, in which the transaction is innocent and the gateway has seen the same bytes from the same sender at the same times. So a server that refuses the one refuses the other.

| The transaction must be refused | Its twin |
|---|---|
| A watch was cut off. Late connections 1 to n each send `MULTI`, and the last had the watch | The first had the watch, and has been told. The others are threads that never watched. No n is large enough |
| The client's side closed a watching connection, and its library goes on later | The program read the key, found nothing to do, and closed. Later it sends a plain transaction |
| The late connection watches `b`, and believes that it still watches `a` | The program gave up on `a`, and began a check-and-set of `b` |
| A power cut lost the counts | Counts that are synced with each `WATCH` would tell that a watch was open, at a disk write each. That was not built, as it leads only to the first row |

**Failed attempt.** One rule covers the first two rows: a lost watch holds for every connection that opens in the ten minutes. It is one line in `Gate::Matters`, and with it the expected failure passed.
But `AWatchThatWasCutOffIsMissedOnce*` and `AWatchThatItsClientLeftCostsLaterConnectionsNothing` failed, which are the twins. Each new connection has its first plain transaction on that slot refused, so a program that connects
for each request can run none for ten minutes, however often it tries. If it also leaves a watch open once in ten minutes, it never can. And a library that waits eleven minutes still gets through. It was undone.

**Since 0.6.0,** an orderly close raises a [lenient fence](../exact-repeats.md). It refuses transactions with no watch
that write a watched key, and the rest of a `MULTI` that had named a key. The tests are `AnOrderlyCloseFencesOnly*` and
`TheRestOfAMultiThatAProxyClosed*`.
