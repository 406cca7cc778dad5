# Y2. A node that restarted often never scrubbed its lowest shards

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the copies of deep files.

**How it showed.** With `scrub_every` at 12 s, a byte rotted in a backup's shard 0, and the backup was restarted every 3 s for two periods. The damage was never found, and the loss of the merge node's disk made
161 to 194 of 800 keys unreadable. At the defaults a large node's round takes 12 hours, so daily restarts would do.

**Cause.** Each start drew a new phase, and each round began at the highest shard.

**Fix.** `deep/scrub/scrub_rounds` goes through shards and files in the order of their ids, and saves its position and the round's start in `node/scrub`, at most once a second. A start goes on from there.
Each doubt errs toward scrubbing sooner: a damaged position starts a round at once, and so does a wall clock that has gone back. Only a node with no position draws a phase. The event `deep.scrub_rounds` counts whole rounds.

**Test.** `Scrubbing.GoesOnWhereARestartStoppedIt`, which also bounds the number of rounds, so that scrubbing at every start does not pass.

**Cost.** A small file, which 0.2.0 ignores, and up to two syncs a second during a round.

**A file that takes longer than a process lives.** The position names a file and not a byte, so a node in a crash loop stayed at its first large file: two minutes for 512 MiB at the least rate.
Saving the hash's state would tie a file format to the insides of a library. Instead, a start checks the file that it finds interrupted at the disk's full speed, and only that file.
The test is `Scrubbing.GetsThroughAFileThatTakesLongerThanAnyProcessLives`. A process must still live long enough to read one file.
