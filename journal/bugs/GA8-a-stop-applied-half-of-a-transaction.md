# GA8. A stop applied half of a transaction

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** ioredis had sent `MULTI` and one write when the gateway was restarted. Its second write ran alone.

**Cause.** The stop knew of watches, but not of an open `MULTI`.

**Fix.** The end of a connection inside `MULTI` raises [the sender's fence](../sender-fence.md) for all writes of that slot on later connections, `IFNEWER` included. At first `redis-cli MULTI` thus shut other programs out of every slot, as it ends before its process is known (FG2). An empty `MULTI` of such a connection that closes in order now fences nobody.

**Cost.** That of the fence: some innocent writes of the same program are refused.

**Test.** `GatewayLosesAConnection.TheRestOfItsTransaction*`, `AnEmptyMulti*`.

**Seen to fail** in a build that raises no fence.
