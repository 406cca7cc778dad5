# ML2. Beside a program that kept filling the disk, a node soon could not start

Area: storage. Kind: bug. State: fixed.

**Found by** a model acting as tester, on a real ext4 of 128 MiB.

**How it showed.** Another program tried to write every 5 ms, and a merge node was started 12 times. Ten starts failed to write `node/identity.new`, though `reserve/` had 16 files.

**Cause.** To replace a small file, a node gave up a whole piece of its reserve, or two. The other program kept that room, and the pieces were made again empty. Every later start borrowed those same two.

**Fix.** It cuts 8 KiB off the last piece that has any, and doubles that up to 256 KiB while the file does not fit. So the other program gets kilobytes, and not a piece. Whole pieces go only after that, since they also give an inode.

**Test.** `KeptRoom.ANodeStartsThoughAnotherProgramKeptThePiecesThatEarlierStartsBorrowed`. In the tester's case all 12 starts succeeded, and deleting freed a backup after three such restarts.

**Limit.** Each save may still lose a few kilobytes to such a program.

**Seen to fail** at a999a71e in a build in which only whole pieces are lent.
