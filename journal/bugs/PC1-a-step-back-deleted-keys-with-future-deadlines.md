# PC1. Just after the clocks stepped back, a future deadline deleted its key

**Found by** a model acting as tester. **Fixed if the owner's clock is among those that stepped.** Otherwise open.

**How it showed.** Every clock went back ten minutes. For over 2 s, each `PEXPIREAT` of five minutes ahead got 1 and deleted its key: 41 to 49 of 100.

**Cause.** A step back became a doubt only once the shown time had followed it, after two polls.

**Fix.** A node whose own wall clock is over 2 s behind counts the machines that are behind too, or that it last asked before its step and within 10 s.
If those are most, it refuses a new deadline between its wall clock and the cluster's time. Reads, relative expiries and the archive go by the same times as before.

**Cost.** If only the owner's clock steps back, a write with a past deadline in that span is refused until the polls have shown that. In a small cluster it takes a second, or up to 10 s if a machine has just died.

**Still open.** An owner whose own clock has not stepped sees nothing for two polls. The expected failure is `test_a_step_back_that_spares_the_owner_deletes_no_key`.

**Tests.** `DoubtedTime.ADeadlineNamedJustAfterEveryClockWentBackDeletesNothing`. With `EarliestOfClients()` returning `Earliest()`, it lost the key to `PEXPIREAT`, `SET` and `GETEX`, up to 2.1 s after the step.
`DoubtedTime.APastDeadlineStillDeletes*` bounds the cost.
