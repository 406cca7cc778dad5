# C20. After a slot had come back, redis-py's asyncio client failed its calls for good

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. It came with the fix of [W15](W15-the-asyncio-client-closes-its-own-connections.md), and was never released.

**How it showed.** A write node was added and removed. A client with two pooled connections, which made one call at a time, then failed half of its calls to each returned slot with "TTL exhausted".

**Cause.** That client takes one connection for `ASKING` and the next for the command. With two, the fenced one never got the `ASKING`. The node no longer closed it either, in the belief that its turn would come.

**Fix.** The fence also lifts when redis-py sends the same command twice running, each time alone, and an `ASKING` of that library has reached the node in between.

**Test.** `Ordering.RedisPyLiftsTheFenceWithARepeatWhoseAskingCameOnAnotherConnection`. The case above passes.

**Cost.** One hash of each command that redis-py sends alone. Speed was not measured.

**What is left.** This is strong evidence and no proof. A pipeline would be mistaken if it had two equal commands side by side, each filled a read by itself, and another connection sent `ASKING` between them.

**What we set aside.** Closing the connection, as before. This client then closes others that are in use, and counts twice. Taking any second lone command for the proof: a pipeline of large values on a slow link arrives so.
