# X21. A log folder that was mounted late passed for the one that it hid

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the log's recovery, and then shown in the simulator. It was not run on real processes.

**How it showed.** A node had `log/` on a disk of its own, and started once without it. It noticed, rightly stopped vouching for its past, joined a new epoch and acknowledged writes. It was stopped, the disk was mounted,
and it started again. It found no damage, and vouched for the second process with the log of the first. After an orderly stop it would even have claimed to know that this log was whole, which is enough beside a lost disk.

**Cause.** `node/segments` named each segment by its number and length. An empty folder starts again at 1, and the hidden disk had a longer segment 1.

**Fix.** The list also has the checksum of each segment's first sector. A file that differs counts as damage, so the node vouches for nothing and copies what it needs.

**Test.** `LogDisk.ALogFolderThatIsMountedLateDoesNotPassForTheOneThatItHides`, which failed before the fix.

**Cost.** Five bytes for each segment. They lie in the upper half of the number that gives its end, which 0.2.0 cuts off, so a rollback reads the list as before. A list that 0.2.0 wrote has no checksums until the next start.

| Not chosen | Why |
|---|---|
| Never using a segment's number twice | It does not help when `node/` is new too, as after the system's disk was replaced. |
| A token in `log/` and in `node/identity` | Two files can't change together, and an old image of the folder has the same token. |
| Checksums at the end of the list | Release 0.2.0 would read them as the numbers of spare files. |

**What is left.** The node does not go back to vouching for the first process, though its log has returned. That counts as one lost disk.
