# R76. The simulator's disk was kinder than a real one

Area: testing. Kind: bug. State: fixed.

**Found by** a model reading the project's records.

**How it showed.** It did not: the seeds could not reach these paths. Making a folder never failed, a failed sync was never a lack of room, and a removed file freed its room while it was still open.
Descriptors, inodes and removals failed only in scripts.

**Fix.** The drive does the first three as Linux does. The fault `full-disk` now takes the very last byte half of the time, or the inodes, and may last until the node is judged. The new fault `stingy` takes the descriptors, or fails removals.

**Test.** `SimDrive.ARemovedFileTakesRoomUntilItIsClosed`, and every sweep of seeds.

**What is left.** Files take their bytes and not whole blocks, and an overwrite needs no room, as it would on a copy-on-write file system.
