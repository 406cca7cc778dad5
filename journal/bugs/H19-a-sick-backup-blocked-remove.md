# H19. A sick backup blocked `remove` for good

Area: control. Kind: bug. State: fixed.

Found by a model testing the tree of files.

**How it showed.** One of two backups had a hung or full disk. The removal of a merge node never ended, though two sound nodes had every file. Nor did that of the hung backup.

**Cause.** Former holders were released only when every listed holder was whole. And a hung node can't delete its files, so it never reported that it kept nothing.

**Fix.** The steward does not wait for a holder that the map calls unable to work, if the others are whole and verified on two machines, and in two zones where the holders span two.
A node that is stalled is removed as a dead one is, on the count of the others' copies and not on its own word.

**Considered and dropped.** Unlisting the sick backup would loop for a full disk: it would be released, delete its files, have room, be listed and fill again.

**Test.** `Drain.AFullBackupHoldsNoOtherNodeBack`. The removal of the hung node itself has no test in the project.

**Cost.** While a holder is sick, a former one is released at two whole copies instead of three.
