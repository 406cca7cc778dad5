# O11. A node that was off through a salvage under 0.1.0 deleted the only copy after the upgrade

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A log's members were given up under 0.1.0, and returned on the new program. They deleted the only copy of 2,000 writes, and set nothing aside.

**Cause.** Nodes set aside when they meet a new mark, and 0.1.0 wrote none.

**Fix.** Only a salvage takes an index past 2<sup>40</sup>. An owner that opens an epoch there, and finds no mark in the checkpoint, adds one to the checkpoint and its manifest. All else follows as after any salvage.

**Test.** `SalvageMark.ALeapThatTheFirstReleaseLeftUnmarkedIsMarkedOnce`. The whole story needs the program of 0.1.0, and was run with it on real processes.

**Cost.** Such a shard rebuilds its tops once more. Not measured.

**What is left.** If 0.1.0 salvaged a shard of which nothing at all was known, it began again at index 1, and left no trace to go by.
