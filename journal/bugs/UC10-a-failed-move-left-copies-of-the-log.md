# UC10. A failed move to `--wal-dir` kept values that a purge should erase

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester. The move failed for lack of room, and the node started again without the flag. After a purge, the copied segment still had deleted values.

**Cause.** Only the next move cleared the folder, and no purge looks in one that the node does not name.

**Fix.** A move that fails removes its copies. One that is killed can't, so a start that no longer names the folder does it, by the note that the move left.
It must never remove a real log, as an old image or a copy of the data folder might ask. So the folder must name this very data folder, and no node may have run on it.

**Test.** `WalFolder.AMoveThatFailsOrIsAbandonedLeavesNoCopies`.

**What that left.** After a kill, a purge still missed the copies on a device that was not mounted, a move to another folder overwrote the note, and a device that hung held up the start. Testers found the last, which the fix had caused.

**Second fix.** The note stays until the copies are gone, under another name if a later move needs its own. A purge waits while a node has such a note, and says what to do. A drain names that node among those that could not erase their folders.
A thread of its own looks for the folder every 2 s, and the start waits for it for 2 s at most.

An empty mount point looks like a folder that the operator has emptied, so whoever erases the device must remove the note too.

**Not chosen.** One of the node's pools of workers. A hung device would keep that worker for good, and the node would be judged sick.

**Tests.** `WalFolder.OneThatWasAbandonedAndHangsHoldsUpNoStart`, `WalFolder.CopiesOnAnUnmountedDevice*` and `Purge.WaitsForTheCopiesOfAnAbandonedMoveOfTheLog`.

**Cost.** One field in a node's answer to a purge.
