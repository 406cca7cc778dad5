# SL3. A transaction with no key passed the fence of a lost watch

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** A library lost its watch in a stop, and another client changed the key. `MULTI`, `EXEC` then succeeded, and so vouched for reads that were out of date.

**Cause.** [RL3](RL3-a-transaction-of-reads-passed-a-lost-watch.md) judged transactions by their slot, and this one has none.

**Fix.** It meets its sender's lost watches of every slot. It may be only a heartbeat, so its refusal does not use up that of a transaction with keys.

**Cost.** For each watch that was cut off, one later transaction of that sender with no key is refused. At first it was one on every connection, which was [TM1](TM1-a-lost-watch-refused-every-heartbeat.md).

**Test.** `GatewayLosesAConnection.ATransactionWithNoKey*` got `[]` and `[PONG]` without the fix.
