# A full disk tried only the reclaim that it had no room for

Area: storage. Kind: bug. State: fixed.

**Found by** reading the code. **Fixed.** No answer was wrong, and we saw it only in the plans, not on a cluster.

**Cause.** When value files came to be chosen by age, `PlanReclaim` began to try only the run that frees the most. If that run's table did not fit, a smaller run full of garbage was left alone.
A merge of all runs that did not fit also stood first among the plans, and would have been tried again after each failure.

**Fix.** Runs are tried in the order of what they free, and plans that fit go first.

**Test.** `MergePolicy.AFullDiskReclaimsTheRunThatItHasRoomFor`.
