# K4. `remove` drained a node into a disk that had no room

Area: control. Kind: bug. State: fixed.

Found by a model testing the manual's promises.

**How it showed.** Two merge nodes held 300 MB, and one had a disk of 256 MiB. The other's removal was accepted. The small disk filled and writes got `-OVERLOADED`, while the draining node idled.

**Cause.** `CheckRemoval` counted only roles and machines, and counted full and stalled nodes among them.

**Fix.** It leaves out nodes that can't work, and asks that the rest have room for two copies of every shard, one of them on merge nodes if a merge node is to go. Room is judged as for moves: 80% of the disk's room,
against the mean shard. If the data outgrows that during the drain, the drain is suspended ([H13](H13-draining-holders-left-too-early.md)).

**Test.** `Drain.NoneBeginsIntoADiskThatIsTooSmall`.

**Cost.** A removal that would fill the other disks to between 80% and 100% is refused, even that of a dead node.
