# R65. The simulator's operator salvaged on status's word alone

Area: testing. Kind: bug. State: fixed.

**Found by** a model reading the project's records.

**How it showed.** It did not. A shard that blamed a lost disk though none was lost would have been salvaged, and its seed would have passed.

**Fix.** Status now names the members that do not vouch. The nemesis keeps the names of the disks that its faults have taken and of the machines that it has retired, and salvages only if every node that status blames is among them.
A node that is known only by its id is matched by that id. 500 seeds passed under the stricter rule.

**What is left.** The match is by node, and not by which of its processes lost the disk. The operator still accepts a loss in one case, in which the checker allows none: a shard that was never created while only retired machines are down.
