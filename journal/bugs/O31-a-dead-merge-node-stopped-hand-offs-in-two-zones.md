# O31. In two zones, the death of one merge node stopped hand-offs for good

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** Two zones had a merge node and two backups each. After `kill -9` of one merge node, 4 of 16 shards never handed over again, and their owner came to refuse writes.
Both backups of the dead node's zone were up, with room. The fix of [D10](D10-writes-acknowledged-in-one-zone.md) had brought this in.

**Cause.** A shard may have its merger in one zone and both backups in the other. The new merger was then in the backups' zone. For a second zone, placement looked only for a merge node to stand in, and failing that
kept the dead one listed, so that every install waited for it. Only the balancer moved backups between zones, and it moves only shards whose holders are all whole, which a dead one never is.

**Fix.** A second zone is now placement's own duty. It tries, in this order:

1. A merge node of another zone, as before.
2. A backup of another zone, in place of the backup that is worth least: one that can't work, or else one that is not whole. If the cluster would otherwise wait, it takes even one that is past 80% of its room.
3. A draining holder of another zone ([O32](O32-remove-left-files-in-one-zone.md)).
4. The holder that is down, as before.

With `backup_copies=1` the backup that gives way may have the only whole tree. It then stays as the [anchor](X17-whole-former-holders-were-not-brought-back.md).

**What failed first.** The first version asked of the chosen backup that it have room for one more shard, though its count already included this one. So a backup at its limit lost the shard, had room again, and got it back,
for ever. `AnyConditions.GiveLawfulPlacementsThatComeToRest` showed that at its 64th seed. A backup that has the shard already now needs no room for it.

**Tests.** `TwoZonesWithBackupsToSpare.HandOffsOutlastTheDeathOfAMergeNode`, `SecondZone.ACrampedBackupIsBetterThanWaitingForADeadOne`.

**Cost.** Such a shard copies its files to two nodes at once, the merger and a backup, and has one whole holder in the meantime beside the backup that gave way, which keeps its files. A slow backup keeps a shard
if it is the only holder that a second zone can supply. Not measured.
