# redis-py's cluster client sends a transaction again without its watch

Area: gateway. Kind: bug. State: fixed.

**Ended in 0.6.0,** since [nodes refuse this library](../libraries-use-gateways.md). `tests/clients/gateway/test_watch.py` runs it through a gateway, and the test below is gone.

**Found by** `test_directly_no_update_is_lost`, which failed in two runs of the whole suite and in none of eleven alone. **Still open,** for direct clients.

**How it shows.** An owner was killed, and a counter stood at 17 after 52 increments, with no error. We first suspected Node.js clients and moving slots, and then a new loss in the failover.

**Cause.** If the connection breaks between `WATCH` and `EXEC`, redis-py 7.4 sends `MULTI` to the new owner after its backoff, with no `WATCH`. That overwrites all that others did meanwhile.
With the kill at that point, release 0.4.0 shows it too. The new owner can't tell it from a plain transaction.

**What works.** `retry=Retry(NoBackoff(), 0)`, with which the caller gets the error. That test's client now has the option, and its assertions are unchanged.

**Test.** `test_a_transaction_of_redis_py_keeps_its_watch_through_a_failover` is expected to fail.
