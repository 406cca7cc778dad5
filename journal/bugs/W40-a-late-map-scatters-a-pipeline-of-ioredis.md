# W40. When a write node joins or returns, a `pipeline()` of ioredis can lose its order

Area: gateway. Kind: bug. State: fixed.

**Ended by the [gateway](../what-clients-see-of-the-gateway.md),** and tested there in `tests/clients/gateway/test_libraries.py`. Since 0.6.0 [nodes refuse this library](../libraries-use-gateways.md), and the allowances and tests below are gone.

**Still open.**

**Found by** a model testing the clients.

**How it showed.** An awaited `pipeline()` set a key to `old` and then `new`. Both returned `OK`, and `old` stayed. With 180 callers, that hit up to 3 keys in 1 of 16 additions of a node, and in 2 of 47 orderly restarts.
Release 0.2.0 does the same. `multi()` kept its order in 500,000 calls.

**Cause.** The old owner answers `-MOVED`. ioredis 6.1 takes the pipeline apart, and queues its commands on a connection to the new owner that is still being made. If a map that lacks that node arrives just then, the library
drops the connection, and sends each command to a random node, as in [W20](W20-ioredis-scatters-a-burst.md).

**Test.** `test_a_pipeline_of_ioredis_keeps_its_order_when_a_write_node_joins`, in `tests/known`, is expected to fail. It keeps a backup's map old, and pauses the new owner for 0.5 s.

**What to do.** Put two writes to one key in a `multi()`, or await the first.

**What we set aside.** Listing a write node to ioredis before it owns a slot. We did not try it. It would make the bug rarer, but any node whose map is older than the join would still cause it.
