# RL3. A transaction that only read passed the fence of a lost watch

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** ioredis watched and read a key, and the gateway stopped. Another client changed the key. `MULTI`, `GET`, `EXEC` then succeeded, and so vouched for the first read.

**Cause.** Only a transaction that wrote or had a watch was judged.

**Fix.** One that only reads is judged too, by lost watches alone. After a crash those are the slots that [had one](RL2-a-late-connection-forgot-its-lost-watch.md), so other reads go on.
It does not wait for the verdict on earlier hang-ups, as writes do, so it can pass in the instant after its own library has hung up.

**Cost.** A sender that lost a watch has its transactions of reads on that slot refused like those that write. redis-py's default pipeline is one.

**Test.** `GatewayLosesAConnection.ATransactionThatOnlyReads*` got its value without the fix.
