# Y1. A file whose sync had failed was synced again after a restart, and counted as a copy

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the copies of deep files.

**How it showed.** A blank backup's syncs of incoming files failed, and so did their removal. After a restart it resumed the four `.part` files from the page cache, synced them with success, and status said `Healthy`.
Linux never writes such pages, so a power cut and the loss of the merge node's disk made all 400 keys unreadable.

**Cause.** Safety rested on removing the file at once. A removal can fail, and a process can die before it.

**Fix.** No process syncs a file that another wrote. `LocalStore::Receive` copies an inherited partial file into a new one, and goes on there. The hash of the whole file is checked at the end, as before.
It follows that nothing is appended to a partial file that a [copy with hard links](R9-deep-files-with-a-second-link.md) shares.

**Test.** `Receive.AFailedSyncIsNotRetriedByARestartThatStillFindsTheFile`. The simulator's removals can now fail.

**Cost.** After a restart, one local copy of each file that was on its way, and room for it. Not measured.

**Not chosen.** Hashing the old file with direct reads: that shows that the data reached the disk, but not that the file's size and extents did. Dropping all partial files: a node that restarts often would never get a large one.

**The folder's sync.** If that failed after a file's rename, and the process died before removing the file, the next one listed it and synced the folder again. But a folder whose sync has failed may pass for clean, and a power cut then took the name.
So a start first renames the newest finished file, which gives its sync something to write. The simulator's folders now behave that way, and `Receive.AFileThatARestartListsOutlastsAPowerCutThoughTheSyncOfItsFolderFailed` fails without the rename.

A rename that failed was passed over, so on a full disk the file counted all the same. It now borrows room from the reserve, and the start fails if it still can't be made. Half of that test's runs have a full disk.

**With no journal.** There a rename may write only its own block of the folder, so renaming the newest file left an older one's name in doubt.
A start now renames, there and back, every file that no saved manifest shows to have been part of a whole tree, and every second copy of a file (`SecureNames`). Those are the files of about the last second, or of a copy that was under way.
The test is `Receive.NorDoesAnOlderOneLoseItsNameInAFileSystemWithNoJournal`. It rests on a model of the file system, and was not run on a real one.
`SalvageOfFiles.AHolderThatStartsSecuresTheNameOfAFileThatNoSavedManifestCounts` starts a whole node, and fails if the start leaves that step out.

We first meant to rename every file. But with no journal a rename is not atomic, so a power cut during a start would then have put every name at risk. The first start after release 0.4.0 does rename them all, since its saved manifests don't say that they were whole.
