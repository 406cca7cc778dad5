# O27. After two salvages in a row, a later one dropped a log that a running member had

Area: log. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [O1](O1-old-nodes-outranked-a-salvage.md). That fix caused it, and no release has it.

**How it showed.** Two plain salvages. Within 17 minutes all nodes were given up, and new ones took 300 writes. Two of their log's three disks were lost, the old nodes were started, and the operator salvaged.
One member was up with all 300 writes, and all read as nil.

**Cause.** A millisecond of the clock is worth 2^20 indexes, but every salvage also leapt 2^40 past what it saw. So the second ran 17 minutes ahead of the clock, and the blind third began below it.
The fourth then took an old node's trim, from the history that was given up, for a sign that the present log was gone.

**Fix.** Both halves. Only a shard's first salvage leaps 2^40, and later ones 2^30, which is what their epoch's leap of 1,024 makes room for. And a salvage ignores the trim of a node that has missed the last one,
which also covers a wrong clock.

**Tests.** `SalvageMark.SalvagesInARowDoNotRunAheadOfTheClock` and `SalvageMark.ATrimFromAHistoryThatWasGivenUpCostsNoRecord`.

**Cost.** With a clock that is far behind, a later salvage is safe only against a billion records that it can't see. `models/salvage.pml` ranks epochs alone, and so could not find this.
