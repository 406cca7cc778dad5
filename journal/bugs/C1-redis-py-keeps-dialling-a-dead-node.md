# C1. redis-py keeps dialling a dead node

Area: gateway. Kind: bug. State: fixed in part.

**Ended by the [gateway](../what-clients-see-of-the-gateway.md),** and tested there in `tests/clients/gateway/test_libraries.py`. Since 0.6.0 [nodes refuse 7.4](../libraries-use-gateways.md). What this page calls open holds only for 4.3.4, which gives no name, where `direct_clients` is set.

**Found by** a model testing stock clients.

**How it showed** in 0.2.0. Fifteen seconds after a failover, Debian's 4.3.4 still failed every write to the dead node's
slots, if that node had owned slot 0. Version 7.4.0 recovers from that, but if it sends only transactions it gets
"Connection refused" for good.

**Cause.** Both are in the library. 4.3.4 forgets its connection to the dead node, and then fails in `NodesManager.initialize`, where it makes a deep copy of its
own options in order to open one. 7.4.0 counts failures toward `reinitialize_steps` in each pipeline object, and so never reaches five.

**Why the server can do nothing.** In both cases the client speaks only to the dead node about the map. The order of `CLUSTER SLOTS` decides which node is
fatal to 4.3.4, but some node has to be first.
A live node could make 7.4 fetch the map only by failing five tries of one transaction, and the library gives up after four.

**Settings that work.** `reinitialize_steps=1` for 7.4. For 4.3.4, a fixed list of seeds that each have a client already, so that the copy is never made.
`docs/direct-clients.md` gives both. **With default settings it is still open.**

**Tests.** `test_clients_notice_no_resize_or_orderly_stop_and_outlast_a_kill` kills the owner of slot 0 under both, set up in that way. With the defaults,
`test_debians_redis_py_outlasts_the_owner_of_slot_0` and `test_transactions_of_the_current_redis_py_find_the_new_owner`, in
`tests/known/test_stock_clients.py`, are expected to fail.

**Cost.** The client fetches the map at each `-MOVED`. Not measured.
