# C21. A Node.js program that was busy for 2 s lost its connection after a resize

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. It came with the fix of [W1](W1-a-pause-lifted-the-fence.md), and was never released.

**How it showed.** A program used slots that had returned, and then held its event loop for 2.2 s. ioredis had 80 unhandled rejections, and reordered 3 of 5 pipelines. node-redis failed all its writes.

**Cause.** The node closed a connection whose `-ASK` had gone unanswered for 1 s. That second also ran while the reply stood behind a slow command.

**Fix.** For these two libraries the second is counted only while the client gets replies and goes on sending, and a gap between two inputs counts for 500 ms at most.

**Tests.** `Ordering.AProgramOfNodeJsMayBeBusyForLongBeforeItAnswersAsk`, `AnAskThatStandsBehindASlowCommandIsNotTakenForIgnored` and `NodeRedisIsClosedIfItSeldomSendsAndNeverAnswersAsk`. The case above passes with both.

**Cost.** `execAsPipeline` of node-redis answers no `-ASK`. If it is seldom called, up to four calls fail before the close, in place of one.

**What we set aside.** A limit of 30 s, for which those calls would all fail. [W32](W32-a-busy-program-was-closed-after-a-resize.md) showed that it is needed.
