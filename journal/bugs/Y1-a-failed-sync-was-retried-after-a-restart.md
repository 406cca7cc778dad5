# Y1. A file whose sync had failed was synced again after a restart, and counted as a copy

**Found by** a model testing the copies of deep files.

**How it showed.** A blank backup's syncs of incoming files failed, and so did their removal. After a restart it resumed the four `.part` files from the page cache, synced them with success, and status said `Healthy`.
Linux never writes such pages, so a power cut and the loss of the merge node's disk made all 400 keys unreadable.

**Cause.** Safety rested on removing the file at once. A removal can fail, and a process can die before it.

**Fix.** No process syncs a file that another wrote. `LocalStore::Receive` copies an inherited partial file into a new one, and goes on there. The hash of the whole file is checked at the end, as before.
It follows that nothing is appended to a partial file that a [copy with hard links](R9-deep-files-with-a-second-link.md) shares.

**Test.** `Receive.AFailedSyncIsNotRetriedByARestartThatStillFindsTheFile`. The simulator's removals can now fail.

**Cost.** After a restart, one local copy of each file that was on its way, and room for it. Not measured.

**Not chosen.** Hashing the old file with direct reads: that shows that the data reached the disk, but not that the file's size and extents did. Dropping all partial files: a node that restarts often would never get a large one.

**What is left.** If the sync of the `deep/` folder fails after a file's rename, and the process dies before removing the file, the next one lists it and syncs the folder again. The content is synced by then, and only the name is in doubt.
If a power cut takes the name, the start after it misses the file and pulls it. The failure is now [reported](D6-disk-errors-were-told-to-nobody.md). This case was reasoned, and not run.
