# W16. A cut-off node's detour let a pipeline's older write win

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the fixes of the clients' bugs. It came with the fix of [C10](C10-clients-never-left-a-cut-off-owner.md), and was never released.

**How it showed.** An owner was cut off for 6 s, and not replaced. One pipeline of redis-py set 100 keys to `old` and then to `new`. The first 30 writes failed with "TTL exhausted", and the others succeeded. The caller repeated the 30, and `old` won.

**Cause.** The node answered every command with `-MOVED` to another node, which sent it back. redis-py follows redirects one command at a time, gives up on each after 16 hops, and goes on to the next. So it was still trying later writes
when earlier ones had failed, which [W13](W13-a-redirect-passed-an-outage.md) forbids.

**Fix.** A command that the fence holds gets no detour. So only a slot's first write is sent away, which is enough to make a library fetch the map, and all behind it get `-CLUSTERDOWN`. Whether the first then succeeds or fails, nothing has passed it.
This replaces the test for an earlier outage, which also kept a client that only read from ever being sent away.

**Tests.** `CutOff.NoCommandIsSentAwayThatCouldOvertakeOneThatWas`, `AWriteThatIsSentBackLearnsOfTheOutage` and `AReaderThatHasMetTheOutageIsSentAwayToo`. The case above passes.

**Cost.** Commands that were under way behind a slot's first write fail, even if a new owner could have taken them, and their connection is closed. In return, a write that nobody can serve reports the cause, and not too many redirects.

**What we set aside.** Sending all of a pipeline away once, and refusing what comes back. The library would still be repeating later writes when the connection is closed: see [W17](W17-redis-py-goes-on-past-a-failed-repeat.md).
