# W25. A kept reply made redis-py time out, and it counted twice

Area: gateway. Kind: bug. State: fixed.

**Found by** a model reading the fix of [W21](W21-a-cut-off-node-closed-inside-a-pipeline.md), which caused it. It was never released.

**How it showed.** `request_timeout` was 200 ms and the client's `socket_timeout` 0.95 s, as the manual allows. After an outage, each pipeline had an `INCR` and then 50 `SET`s of 3 kB to a fenced slot, and took half a second to send. The counter
of the fourth pipeline ended at 2, with no error.

**Cause.** The node began to hold all writes in the middle of that pipeline, and kept its last reply back for over a second. After a timeout, redis-py repeats every command of a pipeline, the answered ones too.

**Fix.** A reply is kept for long only in a pipeline that has had no write applied, which a timeout can't harm. So after each write that was applied, or may have been, the node first gives the reply as soon as the client has paused for 250 ms.
It takes that for the end of a pipeline, and keeps the reply for long after two such ends (`resp/redirects/reply_keeper.h`). The close still needs a whole second of silence, so a wrong guess is no worse than before.

**Tests.** `RedisPyAfterAnOutage.APipelineThatHasHadAWriteAppliedIsNotMadeToTimeOut` and `NorIsOneWhoseWriteEndsLateAndInDoubt`. In the case above every counter is 1.

**Cost.** Such a connection is refused for two more calls, each of which takes 250 ms longer.

**What is left.** A `socket_timeout` of 250 ms or less can still fire. So can one under 2 s, if the sender stalls twice for 250 ms inside one pipeline.

**What we set aside.** Giving `-ASK` for the slots of the outage, so that `ASKING` would mark the end. The library would then repeat those writes on its next connection, past older ones that had got `-CLUSTERDOWN` ([W13](W13-a-redirect-passed-an-outage.md)).
