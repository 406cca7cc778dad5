# T4. A holder that could save no manifest stayed `Healthy`

Area: storage. Kind: bug. State: fixed.

**Found by** a model that tried to break the fixes of [D6](D6-disk-errors-were-told-to-nobody.md) and [X32](X32-a-write-node-whose-renames-failed.md). Release 0.3.0 has it.

**How it showed.** Every rename in a merge node's `manifests/` failed for 36 s under load. Its log said nothing, and status said `Healthy`. The same happened when all its removals failed.
Nothing was lost in these runs. But a salvage that finds no log starts from the saved manifests, and the node went on deleting the files that its stale ones named.

**Cause.** A failed save was counted in an event that nothing reads, and tried again in silence.

**Fix.** An I/O error of such a save is logged and counts as an error of real work, as one of the list of segments does. A run of them is a `failing-disk`.

**What failed first.** A merge node whose whole disk had been read-only then stayed named for 5 s after it worked again, as its saves had failed all along. `DeadDisk.*` caught that. Errors of real work no longer count while the probe names the disk.

**Test.** `FailingDisk.AHolderThatCanNotSaveAManifestIsNamed`. Both real cases are now named.

**Cost.** One manifest that can never be replaced costs its node all its duties. The log names the file.

**What is left.** A failed removal of a table, value file or segment is still not counted by itself. Where only those fail, the disk fills and is then named as full.
