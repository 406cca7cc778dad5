# GM1. After a crash, the late rest of a `MULTI` ran alone

Area: gateway. Kind: bug. State: fixed.

**Found by** a model reading the code, and then shown on real processes. **Fixed.**

**How it showed.** ioredis, with `multi({pipeline: false})`, queued a `DECRBY`, and the gateway was killed and started. The program's `INCRBY` came 14 s later on the new connection, and was applied alone.
Only the `EXEC` failed. After an orderly stop the `INCRBY` was refused.

**Cause.** Past its ten seconds, a crash counted only as a lost watch ([PL1](PL1-after-a-crash-another-write-hid-a-lost-watch.md)), so only transactions were checked.

**Fix.** It counts as a lost `MULTI` too: the first call that writes is refused on each connection that opened in the ten seconds. That would cost every pool an error, though most libraries send a transaction in one piece.
So it holds only at a gateway that has ever answered a part of an open `MULTI`. The shared file has a flag for that, which is set before the reply leaves.

**Not chosen.** A place in the file for each open `MULTI` would name the sender. But each transaction would pay for a search of the table, and a power cut would lose the newest places.

**Cost.** A pipelined transaction that arrives in pieces sets the flag too. At such a gateway, a connection that opened in the ten seconds after a crash, and had no write refused in them, gets one refusal for up to ten minutes.

**What is left.** A library that connects again only after the ten seconds looks like a new program, as in [A1](A1-repeats-that-the-gateway-did-not-recognise.md).
The flag is not set by a gateway of 0.4.0, and a power cut may lose it in its first half minute.

**Tests.** `GatewayLosesAConnection.AfterACrashTheRestOfATransaction*` got `:5` without the fix. `AfterACrashALateWriteRuns*` holds the limit of the cost.
