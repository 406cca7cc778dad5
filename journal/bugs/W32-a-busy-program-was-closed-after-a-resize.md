# W32. After a plain resize, nodes closed a busy ioredis or node-redis, and older writes won

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. It came with the fix of [W1](W1-a-pause-lifted-the-fence.md), and was never released. The fixes of [C21](C21-a-busy-program-lost-its-connection.md) and [W24](W24-ioredis-was-closed-after-its-fence-had-lifted.md) were too narrow.

**How it showed.** Slots had left and returned. A program wrote for 2.5 s and computed for 0.7 s without yielding, and then set 500 keys twice. The nodes closed its connections, and 172 keys kept the older value. One burst over 30,000 keys did the same, with either library.

**Cause.** An `-ASK` counted as ignored after 1 s in which the client was given replies and went on sending. But a program of Node.js reads nothing during a burst, and its answers then queue behind all of it.

**Fix.** These two libraries get 30 s, of which a gap between two inputs uses 15 s at most. A close that comes too early gives wrong answers, and one that comes late only errors to a call that ignores `-ASK`.

**Tests.** `Ordering.NorIsEitherLibraryClosedInABurstOfManySecondsOrInAPauseBehindIt` and `test_a_busy_ioredis_keeps_its_connections_and_its_order_after_slots_have_returned`. The tester's five cases pass.
`BusySlot.AClientThatStopsAnsweringIsClosed` demanded the close within 3 s, which was this bug, and now allows 33 s.

**Cost.** `execAsPipeline` of node-redis fails for a returned slot for 30 s, in place of 1 s.

**What is left.** A burst whose answers take over 30 s to begin is still closed. And a burst that begins while ioredis's map still names the removed node is scattered by the library, with no close: that is [W20](W20-ioredis-scatters-a-burst.md).

**What we set aside.** Never closing ioredis. By its code it leaves `-ASK` unanswered in a pipeline that mixes a transaction with other errors, and the connection could then keep a redirect for good ([C31](C31-an-ignored-ask-kept-a-redirect-for-good.md)).
