# PL1. After a crash, another write hid a lost watch

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** ioredis watched a key, the gateway crashed, and the program wrote a heartbeat. Its `EXEC` then overwrote another client's value.

**Cause.** After a crash, any write counted as proof that the program knew of its lost watch. A transaction that had lost only a part of its watch was not checked at all.

**Fix.** A crash follows the rule of [the sender's fence](../sender-fence.md): only a failed transaction warns a connection. Until then one with no watch is refused, and one with a watch aborts.

**Cost.** Each connection that opened before the ten seconds were over has its first transaction fail, for up to ten minutes.

**Test.** `GatewayLosesAConnection.AfterACrashOnlyAFailedTransaction*`. Without the fix, both transactions ran.
