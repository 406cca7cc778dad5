# C42. ioredis waited 3 s for each dead owner in turn

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. It came with the fix of [W30](W30-ioredis-scatters-a-pipeline-in-a-failover.md), and was never released.

**How it showed.** Three of nine write nodes died while the controller was away. Writes to healthy owners took 9 s.

**Cause.** The wait for an owner's heir began with its first command, and that was not read until the wait for the previous owner had ended.

**Fix.** The wait counts from the moment at which the node lost touch with the owner.

**Tests.** `SilentOwner.TheWaitsForTwoDoNotAddUp` and `ALinkThatKeepsBreakingDoesNotPutOffTheEnd`. In the case above the longest write now takes 3.0 s.

**Cost.** A pipeline that first comes over 3 s into a failover no longer waits at all. Such a failover is the part of W30 that is open.

**What we set aside.** Keeping no deadline, and asking only how long the silence has lasted. A link that breaks as soon as it is made would begin the wait again each time.
