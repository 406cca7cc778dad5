# O34. `zone_exposed` was 0 while all write nodes were in one zone

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** In three zones, the write nodes of two were removed. Status was `Healthy` with no shard exposed. The loss of the third zone then stopped every shard until an operator started a write node. Nothing was lost.

**Cause.** The count asked only whether a log's parties were in three zones, and backups supplied two of them. A backup can vote, but can't own a shard.

**Fix.** Every shard counts as exposed while the write nodes that work are in one zone. The same mistake had two more forms, which both stop hand-offs and so, at the debt limit, writes: all merge nodes in one zone, and
holders in only two zones, of which one would be [waited for](D10-writes-acknowledged-in-one-zone.md). They count too. A lone merge node does not: counting it kept every cluster with one from ever being ready, though its
loss stops no shard at once, and spreading can't help.

**Tests.** `RoleInOneZone.ExposesEveryShard`, `ThirdZoneWithoutHolders.EveryShardIsExposedSinceHandOffsWouldWaitForALostZone`.

**Cost.** `TercetZoneExposed` now fires for such clusters. The simulator's hasty operator, who destroys a zone as soon as status allows, is allowed to less often.
