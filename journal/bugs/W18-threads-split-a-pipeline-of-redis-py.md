# W18. Threads that share a redis-py client split a pipeline, and an older write wins

Area: gateway. Kind: bug. State: fixed.

**Ended by the [gateway](../what-clients-see-of-the-gateway.md),** and tested there in `tests/clients/gateway/test_libraries.py`. Since 0.6.0 [nodes refuse this library](../libraries-use-gateways.md), and the allowances and tests below are gone.

**Still open.** The cause is in the library, and release 0.2.0 shows it too.

**Found by** a model testing the fixes of the clients' bugs.

**How it shows.** Six threads share one `RedisCluster`. Each pipeline sets 200 keys to `old`, and then to `new`. In 14 planned resizes, 41 keys ended as `old`, with no error.

**Cause.** redis-py looks up each command's node with no lock, and another thread's `-MOVED` replaces the map in between. `new` goes to the present owner, which applies it. `old` goes to the former one, and is repeated afterwards.

**Why no node can fix it.** The owner receives `new` and then `old`, the second only after it has answered the first. The former owner gets `old` alone. Now take two threads that each send one of the writes, the first by the stale map. Both nodes get the same bytes at the same times,
and there `old` is a plain redirected write, which has to succeed. Refusing it would fail an ordinary write to a busy key in every resize. It is a sibling of the split that backup reads cause (W11).

**What a user can do.** Give each thread a client, or use a transaction or `IFNEWER`. docs/clients.md says so, and `test_advice.py` takes a client with one thread through a resize.

**Test.** `test_a_pipeline_keeps_its_order_while_another_thread_fetches_the_map` in `tests/known`, expected to fail.
