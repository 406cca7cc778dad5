# TP1. A copy of a data folder could start on its original's log

Area: log. Kind: bug. State: fixed.

**Found by** a model following the runbook's trial of a copy, on a node with `--wal-dir`. It was never released.

**How it showed.** We copied a stopped node's data folder, ran `prepare-image --copy`, and started it. It refused, named the original's WAL folder, and said to give that to `--wal-dir`. With that flag it opened the log.
Our trial ended there, since its controllers were the original's. With controllers of its own, the copy would have appended to the original's log and trimmed it. Done on every node, that leaves no sound log.

**Cause.** A random number pairs the two folders, and a copy has the same number. The paths beside it were written once, and used only in messages.

**Fix.** Each start brings both paths up to date. A node refuses a WAL folder that names another data folder, if that one still exists and names it back. A folder that was moved, or a copy of both, starts as before.
A new number for each copy would have needed one atomic change on two devices, and would miss copies that are never prepared.

**Test.** `WalFolder.ACopyAndItsOriginalNeverShareALog` and `ACopyTakesTheLogOverOnceItsOriginalIsPutAway`.

**Second fix.** Paths missed a copy that can't see its original, such as one in a container. The WAL folder now notes the inode and birth time of itself and of the data folder's file `log`.
If only the second has changed, a copy has come to the original's log, and is refused until the operator removes that note. A disk image keeps both, so `prepare-image --copy` writes the file anew.
A counter of starts would not have done, since a stopped original and its copy have the same count. The price is one more step when a data folder moves to another disk.
The tests are `WalFolder.ACopyIsRefusedAtItsOriginalsOwnPath` and `ADiskImageIsRefusedOnceItIsPreparedAsACopy`.

A disk image that is never prepared as a copy is the same node of the same cluster, and is treated as a restored disk. A file system with no birth times has only the check of paths.
