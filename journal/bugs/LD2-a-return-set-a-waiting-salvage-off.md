# LD2. The members' return set a waiting salvage off

Area: log. Kind: bug. State: fixed.

**Found by** a model reviewing the code.

**How it showed.** In the simulator, `salvage --accept-loss` waited for the leases of three dead members. They returned whole, on slow disks, and the shard was salvaged though it was about to open. Its key survived. It was not tried on real processes.

**Cause.** A new process at an old address ends the wait for the old one's lease. The order spared only shards that served by then.

**Fix.** When the wait ends, the order is called off if a member of a shard that it would salvage has come back since it was given.

**Cost.** If that member came back empty, the operator runs the command again.

**Test.** `LeaseOnKnownBoots.ASalvageSparesAShardWhoseMembersReturnWholeWhileItWaits`.

**Seen to fail** at a999a71e in a build in which a member that returns calls no salvage off.
