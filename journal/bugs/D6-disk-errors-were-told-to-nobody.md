# D6. Failed syncs of incoming files were told to nobody

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing for lost data. R22 and the half of H15 that concerns inodes have the same cause.

**How it showed.** Every sync of a file that arrived at the only backup failed, 56 times in 15 s. Its log stayed empty, `/health` was ok, and status said `Healthy`.

**Cause.** A disk was judged only by a probe that rewrites one small file. Failed pulls were counted, and nothing read the count.

**Fix.** Every write, sync, open and read of a table or value file goes through `FileWriter` or `LocalFile`, whether for a pull, a merge or a flush. Those two hand each error to their `Folder`, which counts `disk.errors` and logs one a second.
`Checkup` reports a failing disk when 6 of its last 20 beats, of half a second each, had such errors, and until 5 s have had none. The controller already takes every duty from such a node.

- It counts beats and not errors, since one moment can fail dozens of copies.
- A file counts only when it first falls into doubt. Otherwise one bad sector in a last copy would keep its node from all work for good.
- A full disk is no error, as it has its own ailment. But `ENOSPC` with 256 MiB free is: the disk has run out of inodes, or of quota.

**Test.** `FailingDisk.*`: a merge node and a backup are named, and a second of errors names nobody. The simulator's disk can now run out of inodes.

**Cost.** Errors for 3 s cost a node its duties for at least 5 s after their end. A node with no duties has no real work to fail, so it is tried again, by the usual steps with growing waits. No format changed.

**What is left.** Failed removals are tried again, and not counted. Failed saves of manifests [count now](T4-a-holder-that-could-save-no-manifest.md).
