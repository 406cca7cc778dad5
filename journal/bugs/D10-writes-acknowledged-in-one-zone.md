# D10. With one of two zones cut off, writes were acknowledged in one zone

Area: log. Kind: bug. State: fixed.

**Found by** a model testing for lost data.

**How it showed.** One of two zones was cut off. Half the shards stopped, and the others acknowledged 100 writes. The remaining zone was then destroyed, and those keys read old after a salvage.

**Cause.** A commit needs two zones only if the members span two. Repair replaced the lost member with a third machine of the remaining zone, and so switched the rule off. Files had the same hole.

**Fix.** Placement never puts a log inside one zone while other zones list two machines that could keep it, up or down. A holder of another zone likewise stays listed while it is down, so
installs wait and the writes stay in the log. Nodes needed no change. Status says what it waits for, `single_zone` counts the shards whose data is in one zone, and `TercetSingleZone` alerts on it.
`least_zones=1` brings the old behaviour back.

"Two machines" is a judgement. Refusing always would let the death of one machine, the only one of its zone, stop all writes until an operator came. There the cluster goes on in one zone, and says so.
Telling a zone's loss from its nodes' dying one by one, by their timing, was dropped: the data is at the same risk either way.

**Test.** `TwoZones.WhileOneIsCutOffNoWriteIsAcknowledgedThatTheLossOfTheOtherWouldTake`, `TwoZones.WhileTheHoldersOfOneAreDownWritesStayInTheLog`, `Zones.NoLogIsPlacedInTheLastZoneAlone`,
`ZoneOfOneMachine.*`. Two tests demanded that the last zone go on alone. They now do so with `least_zones=1`.

**Cost.** Availability. A cluster of two zones takes no write while one is lost, where half its shards did. No format changed.

**The second step.** Files were still installed in one zone if a shard's only holder elsewhere was a dead merge node, and another merge node could stand in at home. A placement has room for two merge nodes, and the stand-in took the dead one's place.
Now the dead one keeps it, unless a backup of its zone can be listed instead. It also stays listed while no second machine works at home. `TwoZonesWithoutBackups.NoFileIsInstalledWhileTheMergeNodesOfOneAreDown` failed before this, with four hand-offs installed.

That costs a copy. In a cluster with no backup at home, the older files then have one working holder until the other zone returns, or until the operator sets `least_zones=1`. Listing three merge nodes would keep both, but nodes of 0.2.0 refuse such a placement.
