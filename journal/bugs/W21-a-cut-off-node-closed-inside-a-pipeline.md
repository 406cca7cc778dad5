# W21. A node that was cut off closed a pipeline of redis-py in the middle, and it counted twice

Area: gateway. Kind: bug. State: fixed.

**Found by** a model reading the fence. It came with the fix of [C10](C10-clients-never-left-a-cut-off-owner.md), and was never released.

**How it showed.** One pipeline had an `INCR` and then 800 `SET`s of 5 kB, sent with a pause of 20 ms after each piece, as from a thread among busy ones. The owner was cut off once it had applied the `INCR`. It closed the connection
4.5 s later, and redis-py sent everything to the new owner. The counter ended at 2, with no error.

**Cause.** A cut-off node skipped the guard of [W12](W12-a-fence-was-closed-inside-a-pipeline.md), so that clients would leave it sooner. But the guard would only have put the close off by 4 s. It waits for redis-py's `ASKING`, and a node
that can give no `-ASK` fell back on a timer ([C11](C11-redis-py-was-refused-for-good-after-an-outage.md)). To that timer, a slow pipeline looks like a program that sends one large value again and again.

**Fix.** The exception is gone, and so is the timer for this library. Where it has no `-ASK` to answer, the node keeps the newest reply back until another command comes. redis-py reads nothing before it has sent all, so inside a
pipeline it goes on, and at the end it falls silent. After a whole second of that, it gets the reply and is closed.

**Tests.** `CutOff.RedisPyIsNotClosedInsideAPipelineThatHasHadAWriteApplied`, `RedisPyAfterAnOutage.ItIsClosedOnlyAtTheEndOfAPipelineHoweverLongThatIs` and `NoReplyIsKeptBackThatTheNextCommandWaitsFor`. In the case above
the counter is 1, with 800 and with 2,000 `SET`s, and the refused ones report their error.

**Cost.** One reply of such a connection comes up to 2 s late, so a `socket_timeout` below that ends it instead. A redis-py that sends long pipelines leaves a cut-off node some seconds later. Speed was not measured.

**What is left.** The kept reply had faults of its own: [W25](W25-a-kept-reply-made-redis-py-time-out.md), [C24](C24-redis-py-with-large-calls-is-refused-for-good.md) and [C25](C25-a-pool-took-every-ask-elsewhere.md).
A sender that stalls for a whole second inside a pipeline is still taken to have ended it. Version 4.3.4 gives no name, and keeps the timer: a client with no name may never fall silent.
