# H17. A read at a backup whose disk hangs is never answered

**Still open.** No fix has been tried.

**Found by** a model testing the deep levels.

**How it showed** in 0.2.0. A backup's reads and syncs hung, and a `READONLY` client asked it for a cold key. There was
no reply in 30 s, though status named the hung disk and two other holders had the file.

**Cause.** A read that is fetching skips the deadline (`src/roles/common/read_queue.cc`), and a holder's own cold read
has no timer.

**A way to fix it.** Apply the deadline while fetching, and hedge a slow local read to other holders, as owners do.

**Test.** `test_a_read_at_a_backup_whose_disk_hangs_is_answered_or_refused`, in `tests/known/test_hung_disks.py`. It is
expected to fail.
