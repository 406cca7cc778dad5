# C30. redis-py's transactions never leave an owner that has lost its power

Area: gateway. Kind: bug. State: fixed.

**Ended by the [gateway](../what-clients-see-of-the-gateway.md),** and tested there in `tests/clients/gateway/test_libraries.py`. Since 0.6.0 [nodes refuse this library](../libraries-use-gateways.md), and the allowances and tests below are gone.

**Found by** a model testing the clients. **Open:** the fault is the library's.

**How it shows.** The blocking client had the settings and timeouts of the manual, and sent only transactions. Their owner's packets were dropped, and it was killed. Every transaction for its slots still timed out 100 s after the failover.
Release 0.2.0 does the same.

**Cause.** A transaction fetches the map after a `ConnectionError`, but not after a `TimeoutError`.

**Why no node can fix it.** The client sends nothing to any node that is alive.

**What works.** Calling `db.nodes_manager.initialize()` after that error, as `docs/direct-clients.md` now says.

**Tests.** `test_clients_with_timeouts_leave_an_owner_that_falls_silent` has a sender that follows the advice. `test_transactions_of_redis_py_leave_an_owner_that_has_lost_its_power`, in `tests/known`, does not, and is expected to fail.
