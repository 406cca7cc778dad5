# TP3. Deletions left a full backup no room for their own merges

Area: storage. Kind: bug. State: fixed.

**Found by** a model running the tests of full disks with 64 times their shards.

**How it showed.** The only backup had 16 MiB, and 24 MiB were waiting for it in 256 shards. We deleted three keys in four. Two minutes later the backup still held 14 MiB and writes were refused.
Nothing had moved since the tenth second, but ten merges a second were made and thrown away. With 128 shards it recovered in 10 s. So did one run with 256 from before hand-offs were paced.

**Cause.** A hand-off of deletions leaves a margin only for what its own shard will keep, so many of them take nearly all that is above the log's room. The backup ended 6 KiB under that line,
probably through saved manifests and log, which book nothing. Merges are the one thing that frees space, and their output was held to the same line.

**Fix.** A merge's output may use a quarter of the log's room, which no other deep file can touch. The log begins to stand aside only at half.
A larger margin for deletions would have kept them from a disk that is already that full.

**Test.** `FullBackupOfManyShards.MergesGetInWhenDeletionsHaveTakenTheLastRoom`.

**Another program** could still take that quarter, and deleting then freed nothing. So a holder keeps the room in a real file, `node/merge-reserve`, which counts as free wherever fullness is judged.
To give it up as soon as the disk is full would hand it to a file that keeps growing. It goes only when files arrive that need it, and writes have stopped by then.
A holder with few files keeps none, since deleting them could not get its disk back under the line. Test: `KeptRoom.DeletingFreesADiskWhoseLastByteAnotherProgramTook`.

**Cost.** `df` shows up to 1.25 GiB and one shard's tables more in use. An older release ignores the file, and does not remove it.

**A holder that its own files had filled had no reserve,** if one shard's tables were a large part of its disk. That is just when another program takes the rest. A test of that order of events found four causes:

| Cause | Now |
|---|---|
| The reserve was made whole or not at all, and only from twice its size | It takes half of what is free if that is less. Merges count on it and get it back, unless another program presses on it |
| A hand-off that waited for room removed it, even one that would not fit with it, and kept it from being made again | It goes only for files that then fit |
| A full backup's log used up its own reserve and stuck, beside 9 MiB that were kept for merges | The log cuts pieces off that file too |
| Each lone `DEL` takes a block of the log, and sparse segments are emptied only once a second. Quick deletions outran that, and a log that can't write can't free anything | While a disk is spent, the owner flushes only at the beat of 4 ms |

Pieces of 1 MiB made it worse: each went into a segment that was closed at once, and 11 of 12 draws of a case that had passed then failed. They now have the size of the reserve's own. A lone client deletes at most 250 keys a second on a spent disk. Test: `FilledHolder.*`.
Its three cases, and `KeptRoom.DeletingFreesADiskWhoseLastByteAnotherProgramTook`, fail when the reserve never grows. The four causes were not taken out one by one.

**What is left.** A program that is still writing takes the room when it is set free, which `tests/known/test_outages.py` shows. Freeing a small piece first, to see whether it stays free, was only reasoned: beside a slow writer it would hold back merges that get through today. A value file whose live part is larger than the reserve must wait for smaller ones.
