# LOG4: A backup gives up a long read of one tag

Area: scans. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** A `backups-only` user counted 4 million keys of one tag. Each try kept both backups busy for 10 s and got `-CLUSTERDOWN`. The same count across shards took 1.3 s.

**Cause.** `ReadQueue::Step` fails a backup's read after 500 ms though it makes progress, and the gateway then tries the next backup.

**A fix, not yet tried.** Limit only the wait for the log's position to that time.

**Test.** `test_a_backup_finishes_a_long_read_of_one_tag` in `tests/known/test_backup_reads.py`.
