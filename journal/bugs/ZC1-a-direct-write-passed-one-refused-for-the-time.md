# ZC1. A direct client's write passed one that was refused for the time

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that checked a record of requests against the promises. **Fixed.** The fixes of time had caused it.

**How it showed.** One connection to an owner sent `SET k old PX 3000` and `SET k new`. The replies were `-CLUSTERDOWN` and `+OK`, so a repeat of the first would undo the second.
That happened in 39 of 159 refusals after most clocks had stepped, and in 10 of 10 with right clocks and most machines paused. A gateway's clients were safe.

**Cause.** These refusals come after a wait in the shard's queue, when the next write has joined that too. Only a failed lookup refused the writes behind it.

**Fix.** Every `-CLUSTERDOWN` in the queue refuses the waiting writes of its connection and slot. That replaces the lookup's own rule.
A search of the queue at each refusal would take quadratic time in a backlog, so the refused lanes are noted, and the queue is searched once in a turn.

**Cost.** One test for an empty table for each write that is queued. It was not timed.

**Test.** `DoubtedTime.NoWriteOfADirectClientPassesOneThatWaitedAndWasRefused` reads `new` without the fix. Its first form let the polls see the step, so nothing waited, and it passed without the fix.
With the fix, the finder's two scripts saw 929 refusals, and no write passed one.
