# W17. redis-py goes on past a repeat that failed, and an older write can win

Area: gateway. Kind: bug. State: fixed.

**Ended by the [gateway](../what-clients-see-of-the-gateway.md),** and tested there in `tests/clients/gateway/test_libraries.py`. Since 0.6.0 [nodes refuse this library](../libraries-use-gateways.md), and the allowances and tests below are gone.

**Still open.**

**Found by** a model testing the fixes of the clients' bugs, as a lead beside [W16](W16-a-detour-let-an-older-write-win.md).

**How it shows.** A pipeline sets keys to `old` and then `new`, by a stale map, so each command gets `-MOVED`. The new owner is cut off for some seconds. Some `old`s fail, and their `new`s succeed. A caller that repeats what failed ends with `old`. Release 0.2.0 does the same.

**Cause.** redis-py repeats redirected commands one at a time, and goes on after one fails. The owner sees single commands, each sent after the refusal of the last was read, just as from a program that has dealt with the error. Its fence holds
the later ones back, but only until it closes the connection.

**Why no node can fix it.** Take that pipeline, and a program that sends `SET k old`, gives up on the error, and later sends `SET k new`. The new owner gets the same commands on the same connections, with pauses that may be as long
in either: the library may be waiting for other slots in between. It must refuse `new` in the first run, and some day accept it in the second. Only the former owner sees the pipeline, and it would have to refuse the second write of
any key in every planned move, since the outage may begin afterwards.

**What we considered.** No fix was built. A fence can't outlast its connection, and redis-py drops its connections to a node whenever it fetches the map from it. Closing later only moves the moment, as the repeats of one pipeline can wait out `request_timeout` for each slot, and it keeps every other program refused for as long. A bare `-CLUSTERDOWN` would bring
back [W9b](W9b-one-shard-made-redis-py-repeat-a-pipeline.md).

**What a user can do.** Repeat a failed `SET` only if it was its key's last, as the loop in docs/clients.md does. `IFNEWER` or a transaction avoids it too.

**Test.** `test_a_redirected_pipeline_of_redis_py_keeps_its_order_through_an_outage` in `tests/known`, expected to fail. `test_advice.py` runs that loop through a resize, a kill and an outage.
