# H32. A backup that dropped its tops does not answer for idle shards again

**Still open.** No fix has been tried.

**Found by** a model that tried to break the fixes of full disks, which caused it.

**How it shows.** Another program took most of the only backup's disk for 6 s, while hand-offs were due. Status returned to `Healthy`, but 20 s later the backup still redirected reads of 6 of 8 shards, and `CLUSTER SLOTS` listed no backup. Nothing is lost, and no answer is wrong.

**Cause,** from reading. A starved backup forgets its tops up to the commit (`BackupShard::Tick`). In an idle shard the last record is an install, which lies above what the deep levels cover, and no further hand-off comes.

**Ways to fix it.** Skip empty tops and forget only up to the last write, or replay the log once there is room.

**Test.** `test_a_backup_answers_reads_again_once_its_disk_has_room`, in `tests/known/test_full_disks.py`. It is expected to fail.
