# H17. A read at a backup whose disk hangs is never answered

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the deep levels.

**How it showed** in 0.2.0. A backup's reads and syncs hung, and a `READONLY` client asked it for a cold key. There was
no reply in 30 s, though status named the hung disk and two other holders had the file.

**Cause.** A read that is fetching skips the deadline (`src/shard/read/read_queue.cc`), and a holder's own cold read
has no timer.

**Fix.** A backup asks other holders too once its own read has taken 100 ms, and the first answer wins. Its deadline of 500 ms now holds while it fetches, and the
client is then sent to the owner.

An owner still waits for the attempt that is under way, since a large answer may be crossing a slow link, and nobody else could answer. Instead every step of an attempt now ends by
itself. The one that did not was the search of the top on a worker, which fails with `-OVERLOADED` after `request_timeout` (`src/top/searches.cc`).

**Test.** `LargeReads.ABackupWhoseDiskHangsAsksAnotherHolder`, `ABackupRedirectsInTimeWhenEveryDiskHangs` and `AnOwnerWhoseDiskHangsRefusesReadsOfItsTopInTime`.

**Cost.** A read that takes a backup more than 500 ms is redirected, where it used to be answered late. A timer for each read that needs the disk. Not measured.
