# C1. redis-py keeps dialling a dead node

**Still open.** No fix has been tried.

**Found by** a model testing stock clients.

**How it showed** in 0.2.0. Fifteen seconds after a failover, Debian's 4.3.4 still failed every write to the dead node's
slots, if that node had owned slot 0. Version 7.4.0 recovers from that, but if it sends only transactions it gets
"Connection refused" for good.

**Cause.** Both are in the library. 4.3.4 fails in `NodesManager.initialize` when its first known node is dead. 7.4.0
counts failures toward `reinitialize_steps` in each pipeline object, and so never reaches five.

**A way to fix it.** No cure in the server is known, since the client never asks a live node. With
`reinitialize_steps=1`, 7.4.0 recovered at once.

**Test.** `test_debians_redis_py_outlasts_the_owner_of_slot_0` and
`test_transactions_of_the_current_redis_py_find_the_new_owner`, in `tests/known/test_stock_clients.py`. They are
expected to fail.
