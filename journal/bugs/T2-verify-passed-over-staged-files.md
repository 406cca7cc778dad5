# T2. `verify` passed over a damaged file whose install had yet to commit

Area: storage. Kind: bug. State: fixed.

**Found by** a model that made the simulator's checks stricter, in one seed of 2,400. It was not shown on real processes, where such a file waits for milliseconds unless its owner is held up.

**How it showed.** Bits flipped in a backup's newest file. A quarter of a second later every verification had passed, and the simulated operator destroyed the merge node's disk. The shard was then stuck on that file.

**Cause.** A verification read the files of the manifest, and took all others to be checked as they arrive. A staged file had arrived already, and was in no manifest yet.

**Fix.** It also reads the files that are staged, offered or proposed, and does not end while one of them is marked.

**Not chosen.** Waiting until every file in the folder has been read or deleted. The output of a long merge has no hash until the merge ends, and is checked by the holder that copies it.

**Test.** `Scrubbing.AVerificationReadsFilesWhoseInstallHasYetToCommit`.

**Cost.** A few more files are read.
