# X12. A write node that could not flush, or a backup that could take no file, kept its duties

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** The still empty `top/` of a write node, or `deep/` of the only backup, was removed. Every flush or pull failed, writes ended in `-OVERLOADED`, and status said `Healthy`.

**Cause.** The folder was made only at the start, and the failures were only logged or counted.

**Fix.** A writer that finds no folder makes it again. Any other lasting failure [names the disk](D6-disk-errors-were-told-to-nobody.md), in every role.

**Test.** `FailingDisk.ABackupThatCanMakeNoFileIsNamed`, `Receive.MakesAFolderAgainThatHasBeenRemoved`.

**Cost.** None.
