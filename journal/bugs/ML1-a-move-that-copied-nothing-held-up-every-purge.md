# ML1. A move to `--wal-dir` that had copied nothing held up every purge

Area: log. Kind: bug. State: fixed.

**Found by** a model acting as tester of the second fix of [UC10](UC10-a-failed-move-left-copies-of-the-log.md), which caused it. No release has it.

**How it showed.** The new device was full, so the move failed at once, and the node started without the flag. A purge then waited until the operator removed `log.moving`.

**Cause.** That note was written before the other folder's `pair`, and a folder with no `pair` looks unmounted. Until a purge waited for the note, a needless one had done no harm.

**Fix.** The note is called `log.pairing` until that file is synced, and gets its name just before the first copy. That covers a kill between the two as well.

**Test.** `WalFolder.AMoveThatFailsBeforeItCopiesHoldsUpNoPurge`.

**Seen to fail** at a999a71e in a build in which the note has its final name at once.
