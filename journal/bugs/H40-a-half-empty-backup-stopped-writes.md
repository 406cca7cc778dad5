# H40. A backup with half of its disk free stopped writes

Area: storage. Kind: bug. State: fixed.

**Found by** a model that tried to break the fixes of full disks.

**How it showed.** With default settings and no fault, 15 MiB/s were written to a cluster whose only backup had a disk of 1 GiB. For 3.5 s all writes got `-OVERLOADED`, and status called the backup full with 469 MiB free and no deep file on it.

**Cause.** Owners hand over at 1 GiB of tops or after 30 s, whatever the backups' disks. A backup holds each of those writes twice, as log and as top, and [keeps room](H27-a-write-node-filled-by-its-own-debt.md) for the files that they will become. Owners hurried only once it was full, and by then they refused writes.

**Fix.** A backup whose tops pass an eighth of its free space tells each owner how much debt a shard may have, in a field at the end of its acknowledgement. The owner hands over a shard that has more. It is a size and not a flag, because a backup that is slow to copy files keeps large tops however often its owners hand over, and would get a stream of tiny runs.

Counting the tops for less was considered. It would only put the stop off: that load fills the disk with log and tops before the first hand-off is due.

**Test.** `PatientOwners.HandOverBeforeTheirLogsAndTopsFillABackup`. The first case, on real processes, passes too.

**Cost.** Smaller hand-offs, down to 64 KiB, while a backup has less than eight times its tops free. Speed was not measured. Owners of 0.2.0 ignore the field.

**Two tests that had been eased** with the fixes of full disks are strict again. `FullCluster.RefusesGrowthAndDeletesItsWayOut` let any refusal pass that ended within 8 s. For merge nodes the first refusal is final again. A full backup rightly takes more once its log and tops have gone, so for both roles the test now demands that two thirds of each disk are used at the first refusal, and that at most a quarter more keys follow.
`SecondZoneOfBackups.OneIsRemovedOnlyIfTheOtherHasRoomForEveryShard` has a disk of 1.4 times the files again, besides the reserve, and checks that it does not count as full.
