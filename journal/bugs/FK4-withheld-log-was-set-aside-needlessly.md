# FK4. Withheld log was set aside needlessly, and kept disks full

**Found by** a model acting as tester of the fix of [OP6](OP6-a-copy-lost-writes-that-an-image-had.md), which caused it. No release has it.

**How it showed.** Both holders of a shard's older files were away for a minute, while others took its hand-offs. The write nodes' disks filled, and up to 180 MiB of each stayed in `set-aside/` after the holders had returned.

**Cause.** A log that runs out of room sets aside what its epoch inherited. But a full disk starts a new epoch, which inherited all that the last one had safely handed over.

**Fix.** A process remembers, across epochs, which withheld records it saw handed over, and drops those.

**Test.** `LogEnd.ALaterEpochSetsNothingAsideThatThisProcessSawHandedOver`.

**What is left.** A node that restarts meanwhile has forgotten that, and sets them aside if it then runs out of room.
