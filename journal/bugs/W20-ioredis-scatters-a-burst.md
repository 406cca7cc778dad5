# W20. After a connection ends, ioredis scatters a burst, and an older write wins

Area: gateway. Kind: bug. State: fixed.

**Ended by the [gateway](../what-clients-see-of-the-gateway.md),** and tested there in `tests/clients/gateway/test_libraries.py`. Since 0.6.0 [nodes refuse this library](../libraries-use-gateways.md), and the allowances and tests below are gone.

**Fixed in part.** The node no longer closes inside a burst. What the library does after any close is **still open**.

**Found by** a model reading the fence, which suspected the first half. Tracing each command showed the second.

**How it showed.** A program set 12,000 keys to `old` and then to `new` without waiting, and awaited all. After an outage of the owner, up to 5,009 keys held `old`, though both their writes had succeeded. In other runs
`old` got `-CLUSTERDOWN` and `new` succeeded. Bursts of 100 `INCR`s of a slot that had not been refused counted up to 71 twice.

**Cause.** There were three.

1. The node closed a fenced connection at its next tick, even inside a burst. ioredis sends each unanswered command again, to a node that it picks at random, so they reach the owner in any order, and past the fence.
   A write to the closed socket also makes it drop the replies that it has not read, and repeat those commands too.
2. A node with no controller took two short reads for the end of a pipeline, and gave its [third refusal](W13-a-redirect-passed-an-outage.md) as `-MOVED`. On that, ioredis drops the connection itself.
3. When a connection ends, even an idle one, ioredis forgets the node. Until a `-MOVED` names it again, each command for it goes to a random other node. With three write nodes, one orderly restart left 24 of 500 keys at `old`,
   with no fence involved.

**Fix.** For 4 s the node closes ioredis only when it has nothing under way, and has sent fewer than 25 commands in 250 ms. If it has to close a client that never rests, it leaves it 250 ms to read its replies. A short read no longer ends
that library's pipeline. In three runs each, no `INCR` counted twice, and no write of a burst of 1,000 passed a refused one. A burst that outlasted the wait was still cut.

**Why no node can fix the third.** Node A gets `old` and node B gets `new`, and each answers `-MOVED`. The owner then gets `new` and `old`, on one connection. A program that issued `new` first, with the library's dice the same,
sends each node the same bytes and needs the opposite result.

**node-redis loses a burst's order too,** if a slot moves twice while the burst is under way. With bursts of 12 MB on a busy machine, under pauses and orderly restarts, up to 886 of a burst's 6,000 keys ended as `old`. In the traces, the slot
had left and returned. The library put each redirected command at the end of the same connection's queue, so the node's change from `-MOVED` to `-ASK` fell between `new` and the repeat of `old`. It would have to fall on the first repeat, and nothing marks that.
The manual has always said that repeats can reorder writes that were issued together.

**What we tried, and what we set aside.**

- *A rest of 20 ms.* On a busy machine the sender was kept from a core for longer, and 724 of 1,000 writes passed their refused forerunners.
- *Never closing.* `ASKING` can't fall inside a burst of Node.js, so one `-ASK` could lift the fence. But the command that carries it has to be refused, and the next could have been sent before that refusal was read, which the fence promises to prevent.
- *A malformed reply before the close,* on which ioredis fails its commands rather than repeat them. By its code, those that the program issues in reaction are scattered all the same.

**What a user can do.** Put commands whose order matters in a `pipeline()` or `multi()`, or await each. With 600 senders of two-write pipelines and two kills, none of 28,417 ended as `old`. But those failovers were quick: see [W30](W30-ioredis-scatters-a-pipeline-in-a-failover.md).

**Tests.** `IoredisAfterAnOutage.*`. `test_advice.py` takes such pipelines through a resize, a stop, a kill, an outage and an overload. `test_a_burst_of_ioredis_keeps_its_order_after_a_connection_has_ended`, in `tests/known`, is expected to fail.

**Cost.** After an outage that its connection has outlasted, an ioredis that sends that node over 100 commands a second is refused for up to 4 s, in place of 1 s.
