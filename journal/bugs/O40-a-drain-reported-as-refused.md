# O40. `remove` reported a refusal while the node went on draining

Area: control. Kind: bug. State: fixed.

**Found by** seed 53000417 of the simulator, at abc8880.

**How it showed.** The only backup was draining when a salvage made it set two files aside. The next `remove` ended as refused, so the simulated operator took the backup for
a working node. It stayed draining, held no shard, and `CLUSTER SLOTS` listed no backup. Nothing was lost.

**Cause.** [O5](O5-a-drain-outlived-its-successor.md)'s rule, that a drain which has begun is never reported as refused, covered only the refusals of `CheckRemoval`. The one for `set-aside/` came later and stood beside it.

**Fix.** Both go through one function. It refuses before a drain, and during one it makes `remove` wait and say for what. The simulated operator now deletes the files when it is told to.

**Tests.** `Removal.ADrainThatMeetsFilesSetAsideWaitsUntilTheyAreGone` and `Removal.FilesSetAsideMakeItRefusedOnlyIfTheDrainHasNotBegun`. The seed passes at abc8880 with this change applied. Later commits draw other numbers, so it passes there by chance.

**Cost.** None.
