# O2. A salvage threw away old keys that a surviving holder had whole

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** Everything stopped within a second of a merge, and only the merge node's disk was left. After `salvage --accept-loss`, whole shards were empty, though their keys had been handed over long before.

**Cause.** A holder deleted a merge's inputs at once, and saved the manifest a second later. The salvage started from the saved one, whose files were gone.

The mirror image was there too. A holder that has heard of a merge and not yet copied its output has every key, in the inputs. The salvage took the newer manifest, and dropped the output.

**Fix.** A holder keeps the files of the manifest on its disk, and of the one that it is writing, until a later one is synced. It also saves its last whole manifest, and a salvage lets that one's runs stand in for a lost run (`deep/common/rescue.cc`).

For that, the census of files moved from the steward to before the opening (`shard/common/recall.cc`). Afterwards is too late: the first manifest of the salvage makes holders set the inputs aside. It also means that a salvage changes the
manifest once, before any top is built on it, so the row cache can no longer keep values of a run that is dropped later. That had been suspected, and was never shown.

**Tests.** `SalvageOfFiles.AHolderThatStopsJustAfterAMergeStillHasEveryKey`, `SalvageOfFiles.AMergesInputsStandInForItsLostOutput`. The half of a test in `Mirroring` that called the steward's salvage became these and their neighbours.

**Cost.** A merge's inputs stay for one or two seconds more, and a holder keeps one more copy of each manifest in memory. Not measured. If the save fails, the files go as before, since a full disk can be freed only by deleting.
