# O50. `TercetBackupLag` stayed silent while backups were cut off from every owner

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** With two nodes of each role under load, the links between write nodes and backups were cut. For 28 s both backups gave a lag of 0. Status listed no trouble, `/health` answered 200,
and only `TercetCopiesMissing` would have fired, after an hour. Backups that were cut off from the merge nodes were as quiet.

**Cause.** The lag was the time for which a backup had been unable to apply what it knew to be committed. One that hears nothing knows of nothing. And a broken link was never a trouble, since repair
usually goes around it.

**Fix.** A backup also reports for how long it has suspected the owner of one of its shards, and status and the metrics give the larger of the two times. A node that can't reach the owner or the merge node
of one of its shards is a trouble, `broken-link`, which fires `TercetTrouble`. On real processes the lag now rose to 30 s in the same cut.

**Rejected.** Putting the silence into the lag that the controller judges by. A backup would then shed files for an owner's death, and status would advise more backups.

**Test.** `BrokenLinks.BackupsThatHearNoOwnerLagAndAreNamed`, `BackupsThatReachNoMergeNodeAreNamed` and `OneThatRepairHasGoneAroundIsNoTrouble`.

**Cost.** One field at the end of a node's report, which 0.2.0 leaves out and ignores. While a dead owner is not replaced, its backups show a lag too.
