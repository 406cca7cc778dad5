# FK4. Withheld log was set aside needlessly, and kept disks full

Area: log. Kind: bug. State: fixed.

**Found by** a model acting as tester of the fix of [OP6](OP6-a-copy-lost-writes-that-an-image-had.md), which caused it. No release has it.

**How it showed.** Both holders of a shard's older files were away for a minute, while others took its hand-offs. The write nodes' disks filled, and up to 180 MiB of each stayed in `set-aside/` after the holders had returned.

**One cause.** A log that runs out of room sets aside what its epoch inherited. But a full disk starts a new epoch, which inherited all that the last one had safely handed over.

**What failed.** A process remembered, across epochs, which withheld records it had seen handed over, and dropped those. One run of the tester's case still left 56 and 109 MiB.
A node that is out of the log for an epoch, or restarts, does not see that epoch's hand-offs, and one record keeps a whole segment.

**The deeper cause.** Setting aside was the wrong answer to a lack of room. It is a rename, so it frees nothing. And it saved nothing either: a salvage can replay a lost run only with the records of all later runs, which were dropped in the same step.

**Fix.** Withheld records are never dropped, and never set aside. A member tells its owner when the logs of such shards take half of `debt_limit_bytes`, or more than half of what is left of its disk.
The owner then refuses that shard's writes, until a holder has all the files. The other shards go on, and the log is trimmed as usual once the files are found.

A member that could not fetch an older record used to trim, so as to count as complete. It now counts as complete if a committed checkpoint covers the record, and keeps its own.

We first counted only the withheld records. But such a shard makes one hand-off in each epoch, and then builds up debt, which the next epoch turns into withheld records. So its whole log counts.

| Not chosen | Why |
|---|---|
| Deleting the segments from `set-aside/` once the files are found | The disk is full meanwhile, for every shard, and the salvage still can't use them. |
| Counting withheld records as debt | That limit is the node's, so all of its shards would be refused. |
| Keeping only the records of the missing runs | A salvage would have to build a run from them, and put it beneath later ones. |

**Tests.** `HoldersAway.FillNoDiskWithLogAndLeaveNothingBehind` and `HoldersOnImages.LoseNothingThoughLaterWritesWantTheRoomOfTheirRecords`.
`LogEnd.WithheldRecordsStayOutOfTheDebtWhileMoreArrive` holds a slip that we found on the way: indexing a record could zero the count of withheld bytes.

**Cost.** A shard none of whose holders has all its files refuses writes sooner than in release 0.4.0, where it used up its node's whole debt limit. That includes a shard whose holders are all new, and still copy from a former one.
Nothing is refused in an epoch's first 2 s. `Ack` has one more field.
