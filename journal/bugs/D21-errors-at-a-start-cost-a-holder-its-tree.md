# D21. Errors that passed during a start made a holder delete its last whole tree

Area: storage. Kind: bug. State: fixed.

**Found by** a model that tried to break the fixes of D13 and X23.

**How it showed.** The second zone's only holder had missed some merges. At its start, opens under `deep/` or reads under `manifests/` failed for 300 ms. It then deleted all its sound files, long before it had the new ones.
With the first zone lost as well, 12,000 of 12,000 keys were gone.

**Cause.** Only the last whole tree keeps those files, and a start made that tree only if every file opened. One failed call was enough.

**Fix.** A saved tree whose files are all there is kept even if it can't be opened. It is not read, but it keeps its files, is saved again, and is offered to a salvage, until a newer one is whole.
[X36](X36-a-saved-manifest-with-a-read-error.md) mends the half about manifests.

**Not chosen.** Failing the start, as for the log. One file with a lasting error would then keep a node of thousands of shards down.

**Test.** `LastCopyInASecondZone.OutlastsAFileThatFailsToOpenAtAStart`. The tester's case of `deep/` passes on real processes.

**Cost.** None on a sound disk.

**What was left,** and is fixed in 0.4.0. A holder whose saved manifest was lost for good had no tree to keep, and deleted the files that the present manifest did not name. So did one that had lost a single file of its tree.
It now [keeps all that it finds](../last-copies.md) (`LastCopyInASecondZone.OutlastsTheLossOf*`).
