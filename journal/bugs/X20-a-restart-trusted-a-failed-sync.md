# X20. A restart took a write whose sync had failed for a copy

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the log's recovery, and then shown in the simulator. It was not run on real processes.

**How it showed.** One of two members halted on a failed sync, and was restarted. It found the record, acknowledged the next epoch on the strength of it, and the write was shown. After a power cut only one disk had it.
In a second case a start read a damaged segment from the kernel's cache, found it sound, and vouched.

**Cause.** A start synced each segment, and counted all that it could read as synced. But a failure is reported once: the second sync succeeds, and writes nothing. And only the scrub dropped the cache, a whole `scrub_every` after
the start, so a node that restarted more often never read its disk.

**Fix.** `Wal::RecoverSegment` drops the cache before it reads. If a segment reaches beyond the end that `node/segments` gives, it writes the last chunk again, with the same bytes, and syncs that. Only that chunk can be in doubt,
since the log writes one at a time and halts at the first failure. A power cut during the second write does no harm, as each sector is the same before and after.

**Tests.** `LogDisk.ARestartDoesNotTakeAWriteWhoseSyncFailedForSynced` and `LogDisk.AStartReadsTheDiskAndNotTheKernelsCache`. Both failed before the fix.

**Cost.** A start after a crash writes one chunk and syncs once more. Every start reads its log from the disk, as it mostly did, since the log is written past the cache. Not measured.

**Not chosen.** Dropping the chunk would lose an acknowledged write whenever the sync had succeeded, which a start can't know. A note of the failure needs a sync on the disk that has just failed one.

**The same mistake elsewhere.** `node/identity` and `node/segments` are written to a new file each time, which gets its name only after its sync. Deep files had this fix already.
