# C3. A resting node-redis client gets errors when a node is stopped in order

**Still open.** No fix has been tried.

**Found by** a model testing stock clients.

**How it showed** in 0.2.0. Forty senders wrote every 3 s, and a write node got SIGTERM in between. Then 20 writes
failed with "Disconnects client".

**Cause.** The node leaves once commands have ceased for a moment (`src/roles/node.cc`), so a resting client is never
redirected. node-redis queues for the dead node for 5 s, and then fails those commands.

**A way to fix it.** Lingering while clients are connected would help, but can't cover every idle client. With
`topologyRefreshOnReconnectionAttemptStrategy: 1` there was no error.

**Test.** `test_node_redis_gets_no_error_when_a_node_is_stopped_in_order`, in `tests/known/test_stock_clients.py`. It is
expected to fail.
