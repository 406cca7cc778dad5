# UC10. A failed move to `--wal-dir` kept values that a purge should erase

**Found by** a model acting as tester. The move failed for lack of room, and the node started again without the flag. After a purge, the copied segment still had deleted values.

**Cause.** Only the next move cleared the folder, and no purge looks in one that the node does not name.

**Fix.** A move that fails removes its copies. One that is killed can't, so a start that no longer names the folder does it, by the note that the move left.
It must never remove a real log, as an old image or a copy of the data folder might ask. So the folder must name this very data folder, and no node may have run on it.

**Test.** `WalFolder.AMoveThatFailsOrIsAbandonedLeavesNoCopies`.

**What is left.** After a kill, a folder that is not mounted keeps the copies until a start finds it, and one whose device hangs holds the start up. At first a move that merely failed kept its note too, which a tester found to have that effect.
