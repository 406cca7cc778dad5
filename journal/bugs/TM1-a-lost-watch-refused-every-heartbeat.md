# TM1. After one lost watch, every new connection had a transaction with no key refused

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that tried [SL3's fix](SL3-a-transaction-with-no-key-passed-a-lost-watch.md), which caused it. **Fixed.**

**How it showed.** A gateway restarted while a watch was open. Then redis-py's `pipeline().ping().execute()` got `-UNCERTAIN` on each new connection, in 376 of 376 tries. By the code that lasted ten minutes.

**Cause.** A fence holds for late connections until each watch that was cut off has had its refusal. That of a transaction with no key must not count for one with keys, and so counted for nothing.

**Fix.** The fence counts these refusals apart, and gives one for each watch.

**Cost.** If a heartbeat takes that refusal, a late transaction with no key passes, as in [RL2](RL2-a-late-connection-forgot-its-lost-watch.md).

**Test.** `GatewayLosesAConnection.AWatchThatWasCutOffCostsOneLateTransactionWithNoKey` got three refusals without the fix.
