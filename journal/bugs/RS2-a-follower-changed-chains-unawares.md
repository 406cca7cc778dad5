# RS2. A follower skipped writes after its source's clocks were set back

Area: archive. Kind: bug. State: fixed.

**Found by** a model that read the follower's code before its release, and then shown in the simulator.

A standby's only cursor was its time of day. When the source's clocks are set back, its archive begins new chains, which repeat seconds that the standby has passed.
A running follower saw its chain end, and loaded the shards again. But one that started once the new chains had reached the standby's time simply went on in them. Every write of the repeated seconds was missing for good, and a planned switch reported nothing.

Each shard now records which chains it was loaded from. A follower that finds others at the shard's time treats that as a hole.

A shard's time can't fall, so the standby still gets nothing until the source's clocks have passed it. Its lag shows that, and `promote` waits.

**Test.** `RestoreInto.AFollowerThatWasAwayWhileTheSourcesClocksWereSetBack*`.
