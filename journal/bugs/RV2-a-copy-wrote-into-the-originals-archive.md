# RV2: A copy of a cluster wrote into the original's archive

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

A cold copy was tried at other addresses without `prepare-image --copy`. The original's archive then gave the copy's value for over half of 200 keys, and `snapshot verify` passed.

## Cause

A backup went on with a chain by its last index alone, and readers took the first record with each index. But an index names one record only within one history.

## Fix

A section now names the epoch of its last record, and a backup goes on only if its shard's log has that record.

- If the lineage reaches back that far, it decides.
- If the place is ahead of the backup, the backup first catches up with its owner. If the place is still ahead, another history wrote it.
- If the lineage has been trimmed, the next record decides: it has the same epoch, or it opens one whose lineage has that epoch there.

A backup that finds another history writes and sweeps nothing more, and status names a trouble at once. Two clusters that start together can both pass the proof, so each backup reads the heads of the log four seconds after it resumes, and both then stop.

Readers refuse a chain in which the second or the epoch falls as the index rises, in which two epochs have one index, or in which an epoch begins with no open record. All but the rule on epochs in heads work on archives of 0.4.0.

## Other ways, and wrong guesses

The first plan let `archive start` go on in the same place. But bases are ordered by manifest versions and chains by indexes, and neither orders two histories, so the cure is a new place. The lineage alone was not enough either, since each new epoch trims it.

After a salvage the log can prove nothing, so the first fix let a salvaged copy begin new chains. A backup now first sees the old chain stand still for three seconds. A copy that starts while the original is stopped looks like a cluster that has moved. There the original is the one that notices and stops.

## Cost

About 15 bytes in each section. A cluster whose history has parted from its archive's needs a new place.

## Tests

`ArchiveHistory.TwoHistoriesInOneChain*`, `ArchiveHistory.ASalvagedCopy*` and `ArchiveHistory.AClusterThatWentBackToAColdCopy*`.
