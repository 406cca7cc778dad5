# C24. After an outage, a redis-py whose calls were large was refused for good

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [W21](W21-a-cut-off-node-closed-inside-a-pipeline.md), which caused it. It was never released.

**How it showed.** The holders were paused for 15 s. A redis-py that made a call every 0.3 s then went on getting `-CLUSTERDOWN`, 40 s after new connections could write. Its calls were a `SET` of 9 MB, a transaction of 90 values
of 100 kB, or a pipeline of a 3 kB `SET` and a scan across shards. Smaller calls recovered within 3.6 s, and so did all of them before that fix.

**Cause.** The node waits for such a client to fall silent, and brings that about by keeping its last reply back. But `Pipeline::Advance` kept nothing back when the connection could take no further command: behind a scan, or with 8 MiB of requests.

**Fix.** The reply is kept back then too, and given up as soon as further input waits for room.

**Tests.** `RedisPyAfterAnOutage.ItIsClosedThoughEachCallLeavesNoRoomForAnother` and `ItIsClosedThoughEachCallEndsInAScan`. `test_redis_py_with_large_calls_is_served_again_after_an_outage` runs the `SET` and the scan on real processes.
`NoReplyIsKeptBackThatTheNextCommandWaitsFor` demanded the last reply at once, which was this bug. It now demands every other reply after each piece, and the last in the end.

**Cost.** The kept reply holds its request's memory for up to 2 s. Nothing else was tried.
