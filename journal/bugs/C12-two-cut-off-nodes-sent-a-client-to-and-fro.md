# C12. Two write nodes that were cut off sent a client to and fro for good

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the fixes of the clients' bugs. It came with the fix of [C10](C10-clients-never-left-a-cut-off-owner.md), and was never released.

**How it showed.** Two of five write nodes were cut from the cluster, but not from the clients. 30 s after the failover, the asyncio client of redis-py still failed calls with "TTL exhausted".

**Cause.** The slot decided to which node a client was sent. For a quarter of the slots that was the other one behind the cut, whose stale map sent it back. With the advised setting, that client never fetches the map for `-MOVED`.

**Fix.** The node is picked at random each time. A write that comes back also gets its connection closed ([W16](W16-a-detour-let-an-older-write-win.md)), which makes the client fetch the map.

**Test.** `CutOff.ASlotIsNotAlwaysSentToTheSameNode`. The case above passes.

**Cost.** A write that is sent to the other cut-off node fails once.

**What we set aside.** Preferring the nodes that this one does not hear. Some of those may be dead, so it would have to vary its choice all the same.
