# TP3. Deletions left a full backup no room for their own merges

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

**What is left.** A program that is still writing takes the room when it is set free. A value file whose live part is larger than the reserve must wait for smaller ones.
