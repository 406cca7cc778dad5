# H32. A backup that dropped its tops did not answer for idle shards again

Area: storage. Kind: bug. State: fixed.

**Found by** a model that tried to break the fixes of full disks, which [caused it](H27-a-write-node-filled-by-its-own-debt.md).

**How it showed.** Another program took most of the only backup's disk for 6 s, while hand-offs were due. Status returned to `Healthy`, but 20 s later the backup still redirected reads of 6 of 8 shards, and `CLUSTER SLOTS` listed no backup. Nothing was lost, and no answer was wrong.

**Cause.** A starved backup forgot all its tops up to the commit position, and could answer again only once its files covered that position. In an idle shard the last record is an install, which lies above what the deep levels cover, and no further hand-off comes. The same wait had no end while no merge node ran.

**Fix** (`BackupShard::YieldRoom`). It leaves empty tops alone, and forgets the others only up to their last write, which some hand-off must cover. Once its disk is not full and no file waits for room, it replays what is still uncovered, as a new backup does that has skipped the log.
Neither half would do alone. Without the replay, reads wait for a merge node. With only the replay, a disk that stays nearly full would never serve its idle shards.

**Test.** `StarvedBackup.AnswersForIdleShardsThroughoutAndForAllOnceTheHandOffsArrive` and `AnswersAgainOnceItHasRoomThoughNoHandOffComes`. The first case, on real processes, passes too.

**Cost.** A backup may replay a log, starve again and drop the tops once more, at most every 2 s. Not measured.
