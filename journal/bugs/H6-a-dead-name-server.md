# H6. With a dead name server, no broken link came back

Area: control. Kind: bug. State: fixed.

**Found by** a model testing outages of the log and the control plane.

**How it showed.** Addresses were host names, and the name server fell silent. After a cut of 3 s and a later death, no shard served.

**Cause.** Every dial looked its name up afresh, and kept nothing.

**Fix.** `posix/host_names` keeps each name's last good answer, dials that at once, and asks again in the background, one question at a time for each name. Nodes also look up the names in the map, and their controllers',
before they need them.

**Tests.** `Names.OutlastTheNameServerAndFollowItsChanges` and `Names.AreKnownBeforeTheyAreFirstDialled`.

**Cost.** After a name has moved, one dial goes to the old address. Each node makes one lookup for each other node. Nothing else was tried.

**What is left.** A process that starts while the name server is dead has no address for its controllers or its etcd.
