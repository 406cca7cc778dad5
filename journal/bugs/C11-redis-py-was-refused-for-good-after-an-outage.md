# C11. After one outage, redis-py got `-CLUSTERDOWN` for good

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the fixes of the clients' bugs. It came with the fix of [W12](W12-a-fence-was-closed-inside-a-pipeline.md), and was never released.

**How it showed.** A program set one key to 3,000 bytes five times a second. After an outage of 8 s, every call still failed 40 s later, while a new connection could write.

**Cause.** Input of over 2 KiB may be a piece of a pipeline, so the node did not close the connection. It held back all writes, and waited for redis-py's `ASKING`. But a slot that has met an outage
never gets `-ASK` ([W13](W13-a-redirect-passed-an-outage.md)), so a client that used only such slots had nothing to answer.

**Fix.** The node waits for `ASKING` only while it has lately given an `-ASK`. Otherwise redis-py is closed like a client with no name, once all writes have been held for 2 s. For both, that close now needs input that has
stopped between two commands on two ticks running, as the hold does. One tick can see that by chance, in the middle of a long pipeline.

**Tests.** `RedisPyAfterAnOutage.*`. The case above passes.

**Cost.** Such a program is refused for about 4 s after the outage. That timer could cut a slow pipeline, so [W21](W21-a-cut-off-node-closed-inside-a-pipeline.md) replaced it.

**What we set aside.** Simply treating redis-py as a client with no name. A long pipeline that is getting `-ASK` could then be cut, and counted twice.
