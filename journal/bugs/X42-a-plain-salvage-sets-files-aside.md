# X42. After a power cut, a plain salvage makes holders set files aside

Area: log. Kind: bug. State: fixed.

**Found by** a model checking its record of clients' requests against the promises. Nothing is lost, and no answer is wrong.

**How it showed.** Every node was killed under load, and one write node stayed away. The salvage said that nothing was given up, but each holder then had 7 to 30 files in `set-aside/`, and `remove` refused those nodes.
The manual said that such a salvage lets files be deleted as usual.

**Cause.** A holder saves its manifest about a second late. After a crash it has files that neither that manifest nor the salvage's names.

**Why it stayed open.** Those files are mostly outputs of merges that never committed. But if two members have come back on old images, they are the last copy of a later
manifest's data ([D9](D9-a-plain-salvage-left-no-mark.md)), and the holder could not tell which.

**Fix.** Now it can. A table's [label](O26-saved-manifests-lagged-with-many-shards.md) says where in the log it ends, and the salvage's manifest says how much of the log was kept. If every such table ends within that, the files are deleted.
If one reaches further, has no label or can't be read, all are set aside as before.

The log had the same mistake: a returning node set aside its records of epochs before the one that the salvage kept, which the deep files have. It no longer does, unless another salvage may lie between.

**Not chosen.** Keeping nothing on a holder that the salvage had asked. It answers from its saved manifest, so being asked proves nothing about these files.

**Test.** `SalvageOfFiles.APlainOneSetsNoFileAsideThatEndsWithinTheLogThatItKept`.

**Cost.** One field in the manifest. A member that returns with records past the kept end still keeps them, raises the alarm, and is not removed until an operator has looked.

**A restored shard** at first believed no label, and so still set such files aside. It now believes those with [its own stamp](O26-saved-manifests-lagged-with-many-shards.md#restored-shards).
The test is `SalvageOfARestoredShard.SetsNoFileAsideThatEndsWithinTheLogThatItKept`. In both tests the absent member returns before the removal. Both fail when a holder sets the files aside whatever their labels say.

**When a shard went on by itself** the same happened, though no operator had run a salvage: in 42 of 500 seeds of faults that include an absent node. The simulated operator was taught to delete the folder.
By default a shard [no longer does that](KN1-a-shard-went-on-without-the-last-copy.md), so no power cut leaves such files. `FaultRun` has lost that excuse, and a removal that meets files set aside fails it, unless its operator has run a salvage.

We weighed deleting them once the absent member has returned with nothing more. But that member may be on an image too, and a wrong guess would delete a last copy to spare the operator one `rm`.
