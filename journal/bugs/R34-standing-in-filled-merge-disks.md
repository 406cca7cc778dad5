# R34. Merge nodes filled their disks by standing in for a backup

Area: storage. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown in the simulator.

**How it showed.** Two merge nodes had disks for their own shards. The only backup died, each copied the other's files, and both were full, so all writes were refused.

**Cause.** A stand-in is needed for the second copy of new files, and pulled all the old ones too, as any holder does.

**Fix.** It pulls old files only up to three quarters of its room for files, and waiting for more does not make it full. Status counts the shards that it could not copy as having one copy.

**Test.** `TwoMergeNodes.StandingInForTheOnlyBackupFillsNeitherDisk`.

**What the limit does not cover.** Hand-offs and the outputs of merges pass it, and can fill a stand-in: with 10 MiB of keys on two disks of 14 MiB, overwrites were refused after 10 s. That is left so. Those files may be installed only once a second machine has them, and the stand-in is the only one. To refuse them sooner would stop merges, and then writes, with room still free.
Writes are refused clearly, reads go on, and all is well once a backup is up: `TwoMergeNodes.AStandInThatNewFilesHaveFilledGivesItsRoomBackToABackup`.

**Cost.** On small disks, some old files have one copy until a backup is up, where before they got a second at the price of all writes. With room, the copy is made as before, even if the backup is soon back.
