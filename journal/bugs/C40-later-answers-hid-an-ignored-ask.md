# C40. One ignored `-ASK` made a busy slot stall for 1 s in every 2, for good

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. It came with the fixes of [C8](C8-a-busy-slot-got-its-connection-closed.md) and [C13](C13-a-busy-slot-stayed-fenced-and-ioredis-crashed.md), and was never released.

**How it showed.** After a resize, one `execAsPipeline()` of node-redis got `-ASK`. Plain writes to that slot went on, 20 a second. A minute later one in every 2 s still took 1 s, and `execAsPipeline()` still failed.

**Cause.** The node only counts answers. The answer to each later `-ASK` passed for that of the ignored one, so no `-ASK` ever seemed old. The slot's commands waited again and again for a repeat that never came.

**Fix.** Those waits tell the two apart: while no new `-ASK` is given, a client that answers brings the count down. node-redis is closed once 15 waits have run out and the count has not fallen from one to the next.

**Tests.** `IgnoredAsk.NodeRedisIsClosedThoughItAnswersTheLaterOnes`, `EvenIfNoCommandEverWaitsForIt`, `AnswersThatComeSlowlyAreNotTakenForNone` and `test_a_busy_slot_recovers`. The case above passes.

**Cost.** The stalls last for 30 s, and the close fails the calls under way. A program that answers every `-ASK`, but falls over 1 s behind 15 times with no gain, is closed too.

**What is left.** ioredis is not closed by this rule, since a close makes it reorder writes ([W32](W32-a-busy-program-was-closed-after-a-resize.md)). By its code it ignores `-ASK` only in a pipeline that mixes a transaction with other errors. We have not seen that.

**What we set aside.** Not starting the time again after a wait, since each answer starts it again anyway. Matching an answer to its command, since a program may send the same write again and again.
