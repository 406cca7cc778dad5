# O6. `remove` took the last merge node if the other died during the drain

Area: control. Kind: bug. State: fixed.

Found by a model testing the operator's tools.

**How it showed.** One of two merge nodes was being removed when the other was killed. The command succeeded, and hand-offs stopped.

**Cause.** Once a running node drained, the verdict of `CheckRemoval` was ignored, so that a drain under way would not be reported as refused.

**Fix.** The command waits while the check fails, and says "the drain is suspended" with the reason. The node works meanwhile: see [H13](H13-draining-holders-left-too-early.md).

**Test.** `Removal.TheLastMergeNodeStaysIfTheOtherDiesDuringItsDrain`.

**Cost.** None. A node that dies in the last second of a removal may not yet be known to be down.
