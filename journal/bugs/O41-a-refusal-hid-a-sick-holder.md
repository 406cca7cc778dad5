# O41. A refused removal did not say that a sick node had been left out

Area: control. Kind: bug. State: fixed.

**Found by** seed 53002107 of the simulator, at abc8880.

**How it showed.** All faults had ended and every node ran. `remove merge-4` said that the files would be in one zone only and asked for another node, though merge-2 was in merge-4's zone.

**Cause.** The disk of merge-2 had hung twice, so it was on probation, which lasts up to a minute. Refusing was right: a node that can't take files is no second zone. But the message gave no hint of that, and the
simulator's audit counted every running node as able.

**Fix.** Every refusal says which nodes do not count, and points to status. The audit accepts a refusal for zones only if it is right once the nodes that status names as hung or failing are left out, and for at most 90 s. A second reader had found a first version too lenient. After that the removal must go
through with all its checks, as before.

**Test.** The audit of every seed with zones (`AuditRemoval`). The seed passed at abc8880 with the first version applied. `Removal.TheLastMergeNodeStaysIf...` checks the words.

**Cost.** None.
