# C24. After an outage, a redis-py whose calls are large is refused for good

**Still open.** No fix has been tried.

**Found by** a model that tried to break the fix of [W21](W21-a-cut-off-node-closed-inside-a-pipeline.md), which caused it. That fix stays, as it ended a double count, and this gives only errors.

**How it shows.** The holders were paused for 15 s. A redis-py that made a call every 0.3 s then went on getting `-CLUSTERDOWN`, 40 s after new connections could write. Its calls were a `SET` of 9 MB, a transaction of 90 values
of 100 kB, or a pipeline of a 3 kB `SET` and a scan across shards. Smaller calls recovered within 3.6 s, and so did all of them before that fix.

**Cause.** The node waits for such a client to fall silent, and brings that about by keeping its last reply back. But `Pipeline::Advance` keeps nothing back when the connection could take no further command: behind a scan, or with 8 MiB of requests.

**A way to fix it.** Keep the reply back then too, and give it up as soon as any further input arrives.

**Test.** `test_redis_py_with_large_values_is_served_again_after_an_outage`, in `tests/known`, is expected to fail.

**Meanwhile,** pause for two seconds after that error, or connect again.
