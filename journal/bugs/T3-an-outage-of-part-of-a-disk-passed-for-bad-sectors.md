# T3. An outage of part of a disk passed for bad sectors, and cost the log

Area: log. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [X23](X23-read-errors-at-a-start-deleted-the-log.md). Release 0.3.0 has it.

**How it showed.** While each of three members started, reads of its log failed beyond the first 64 KiB, and a second later they worked again. Each member set its segment aside, and every shard was stuck.
Another restart did not help. After `salvage --accept-loss`, 1,402 of 1,500 keys were gone, though all three disks still had every byte in `set-aside/`.

**Cause.** X23's rule asked only whether the disk reads *some* block of the file. A volume that spans several devices or storage servers fails in wide stretches while the rest answers, and one such outage can meet many nodes at once.

**Fix.** `FindBadParts` takes at most 15 blocks of a segment for bad sectors, which is less than the 64 KiB of a small stripe. With more, the start fails and changes nothing, as when no block can be read. The same holds for a holder's saved manifests.

**Test.** `LogDisk.AnOutageOfAWideStretchOfASegmentFailsTheStartAndCostsNothing`, which failed before the fix. The real case now reads every key.

**Cost (V8).** A node with 16 or more blocks of one segment that were really bad did not start until someone moved that file away. Only time tells those from an outage, so the first such start now notes the time in `node/unreadable-since`.
Once starts have failed for ten minutes, the blocks count as damage, and the node catches up from the others. An outage that lasts longer, on too many members, costs a salvage and no data, since that reads the segment again.
The test is `LogsSetAside.IncludeOneWithAWideStretchThatHasBeenUnreadableForTenMinutes`. A segment with no readable block still fails the start.

That time was first the wall clock's, and a clock that is set just after a boot made any outage look long. It is now the boot clock's, which a reboot can only set back, and lies in a `SavedNumber`. The test is `LogsSetAside.IncludeNoneWhoseOutageOnlySeemsLongByTheWallClock`.

The wait itself has no fix. At the first start, an outage and bad blocks give the same errors. A node that goes on at once stops vouching in both cases, so one outage under all members would need `--accept-loss`, which is this bug.
Meanwhile the cluster treats the node as dead and restores its copies, and the packaged unit starts it again every 2 s, so no operator is needed.

**A narrower outage** still passes for damage. If it met so many members that a shard was stuck, a salvage gave up records that lay whole in `set-aside/`.
Now each node reads the segments there again before it answers a salvage's seal, and takes back their records (`log/wal/gleaner`). That is safe since a record's name stands for one content for ever, and the lineage picks among them.
Shards that ask together share one pass. The test is `LogsSetAside.AreReadAgainByASalvageOnceTheirErrorsHavePassed`. Such a shard still needs `--accept-loss`, since its members no longer vouch.
