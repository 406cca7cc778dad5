# RL5. A refused plain write hid a lost watch

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** One connection of a program of ioredis had a watch, and another an open `MULTI`, when the gateway stopped. The second's fence refused the first's heartbeats.
15 s later the first's `EXEC` overwrote another client's `INCRBY`.

**Cause.** Any refusal by the fence of a transaction counted as proof that the program knew of its lost watch. [PL1](PL1-after-a-crash-another-write-hid-a-lost-watch.md) had mended that only for a crash.

**Fix.** A plain write's refusal ends only the fence of a `MULTI` for its connection. That of a watch needs a failed transaction. A reload hands both facts on.

**Test.** `GatewayLosesAConnection.ARefusedPlainWrite*` had the transaction run without the fix.
