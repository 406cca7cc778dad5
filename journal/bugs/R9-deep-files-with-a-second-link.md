# R9. A copy of the deep files that was made with hard links changed afterwards

Area: storage. Kind: bug. State: fixed.

**Found by** a model reading the project's records. A model testing the core showed it for the log's segments, which have their own fix.

**How it showed.** A file that a merge has replaced stays for 5 s as a spare, and a new file is written over it. A copy made with `cp -al` shares the inode, and so got the new content under the old name.

**Cause.** Nothing asked whether the file had another name.

**Fix.** The writer counts a spare's links when it first opens it. If there is a second, or the count can't be had, it removes its own name and makes a new file. That one place covers the deep files and the tops' scratch files.
A partial file from before a restart is [copied, and not appended to](Y1-a-failed-sync-was-retried-after-a-restart.md).

**Test.** `Spares.AFileWithASecondLinkIsNotWrittenOver`.

**Cost.** One `fstat` for each reused file.

**Not chosen.** Checking when the file becomes a spare: scratch files do so on the event loop, with no disk call.
