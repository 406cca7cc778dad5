# C25. After an outage, one connection of redis-py's asyncio client was refused for good

Area: gateway. Kind: bug. State: fixed.

**Found by** a model reading the fence.

**How it showed.** The client had two pooled connections, and one met an outage. Each pipeline had a 3 kB `SET` to the refused slot and one to another slot. They still got `-CLUSTERDOWN` 40 s after the outage had ended.

**Cause.** The node kept no reply back while it had lately given an `-ASK`, and waited for `ASKING`. But this client takes its connections in turn. The write that got `-ASK` was repeated on the other connection, where it succeeded, and the next
pipeline came to the fenced one again.

**Fix.** The exception is gone. The two pipelines that [W25](W25-a-kept-reply-made-redis-py-time-out.md) lets end are just what a client needs to get to its `ASKING`: the one that got `-ASK`, and the lone repeat. At the end of a third it is closed.

**Tests.** `RedisPyAfterAnOutage.ItIsClosedIfAPoolTakesItsAsksElsewhere`, and `test_redis_py_with_large_calls_is_served_again_after_an_outage` on real processes. `ItIsNotClosedWhileItsPipelineIsAnsweredWithAsk` awaited the reply to each piece and
never answered, as only this pool does. It now sends its minute of pieces without reading, as a pipeline does, and then the repeat and `ASKING`.

**Cost.** After an outage, the two replies that lead to `ASKING` come 250 ms later. Nothing else was tried.
