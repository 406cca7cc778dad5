# QR4. Late refusals renewed the quarantine

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model) of [exact repeats](../exact-repeats.md).

**How it showed.** Each request was a pipeline of two `INCR`s, from Jedis or with a timeout of 150 ms. After one lost
call, all requests failed for as long as the run lasted. 0.6.0 recovered in ten seconds.

**Cause.** A small call's refusal comes 200 ms late. That made the call look lost, so its other write was fenced, and
refused the next request.

**Fix.** A refusal is late only if the client's giving up would fence nothing: its connection has no remembered write,
and no input behind the refused one.

**Test.** `TimeoutsThatLateRefusalsCauseDoNotKeepFencesAlive`.

**Cost.** A refusal now comes at once in a pipeline, and on a nameless connection that has written lately. A remote
program that then cancels its other calls with resets can raise new fences. That was reasoned, and not run.
