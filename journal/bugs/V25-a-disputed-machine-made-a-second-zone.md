# V25. A machine whose nodes disagreed made a second zone

Area: control. Kind: bug. State: fixed.

**Found by** a model that compared the promises of two releases.

**How it showed.** Every machine was in `hall-a`, but two of one machine's three nodes were given `hall-b`. Status counted two zones, and a copy on that machine passed for a second zone's.

**Cause.** Since [N1](N1-one-machine-in-two-zones.md) the majority of a machine's nodes decided, even for a zone that nobody else had heard of.

**Fix.** Status takes such a machine to be in any zone that its nodes name. It adds no zone, and a shard counts as in a single zone if one of those could hold all its copies. Placement still goes by the majority, which is the best guess.

**What failed.** We first moved the machine into the zone that other machines were in. A model acting as tester (GL3) then gave one new node of a second zone's only machine the wrong name.
That took the whole machine out of its zone, copies stopped going there, and the loss of the first zone lost keys. Doubt must make status more careful, and placement no less.

| Not chosen | Why |
|---|---|
| No zone for such a machine | That makes it a zone of its own, which is the bug. |
| Counting the disputed zones as one | One slip would take the protection of zones from every shard in both. |

**Test.** `SharedHost.AMachineWhoseNodesDisagreeMakesNoSecondZone`.

**Cost.** Until the nodes agree, status may count shards as in one zone that are in two.
