# O33. `remove` ignored which zone had the room

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools, from an untried lead.

**How it showed.** Two zones had two equal backups each, 40% full, and the merge nodes were all in the first. A backup of the second was removed, with exit code 0. Three shards stayed in the first zone alone, under a `Healthy` status.
Its loss took 2,997 of 16,000 keys.

**Cause.** The check of [K4](K4-a-drain-into-a-full-disk.md) added up the room of all disks. Room for two copies in one zone, or on one machine, counted as if they could be apart.

**Fix.** A machine now counts for one copy of each shard at most, and so does a zone. If the machines fall short, `remove` refuses. If the zones do, it refuses the nodes of a zone that lacks the room,
unless `least_zones` is 1. A node of a zone that has room to spare may still go, since its leaving makes nothing worse. Should the estimate be wrong, the guard of [O32](O32-remove-left-files-in-one-zone.md) keeps the node listed.

**Tests.** `SecondZoneOfBackups.OneIsRemovedOnlyIfTheOtherHasRoomForEveryShard`, `SecondZone.ItsLackOfRoomKeepsOnlyItsOwnNodesFromLeaving`, `Zones.RoomOnOneMachineCountsForOneCopy`.

**Cost.** More removals are refused, even that of a dead node, until its zone has the room again.
