# FK4. Withheld log was set aside needlessly, and kept disks full

**Found by** a model acting as tester of the fix of [OP6](OP6-a-copy-lost-writes-that-an-image-had.md), which caused it. No release has it.

**How it showed.** Both holders of a shard's older files were away for a minute, while others took its hand-offs. The write nodes' disks filled, and up to 180 MiB of each stayed in `set-aside/` after the holders had returned.

**One cause.** A log that runs out of room sets aside what its epoch inherited. But a full disk starts a new epoch, which inherited all that the last one had safely handed over.

**What was tried.** A process remembers, across epochs, which withheld records it saw handed over, and drops those.

**Test.** `LogEnd.ALaterEpochSetsNothingAsideThatThisProcessSawHandedOver`.

**It is still open.** With that change, one run of the tester's case left 56 and 109 MiB set aside. That was not traced. A node that is out of the log for an epoch, or restarts, does not see that epoch's hand-offs, and one record keeps a whole segment.
The next thing to try is to delete these segments once the files are found. Until then an operator deletes `set-aside/` when status is healthy again.
