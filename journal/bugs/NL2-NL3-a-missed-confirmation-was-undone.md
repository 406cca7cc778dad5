# NL2, NL3. A confirmation that most machines missed was undone, or spread a wrong time

**Found by** a model acting as tester. **Fixed, but for one case of NL3.**

| Id | How it showed | Cause |
|---|---|---|
| NL2 | A confirmer's clocks missed a pause of 40 s, and all seven machines took its time. | A higher count made one node's time replace every other, and the copies then outvoted the right ones. |
| NL3 | The confirmers restarted, and went back to the time that had been corrected. | A node that started took any running time, with its lower count. |

**Fix.** A confirmation is a saved step, and lends its sender's time no weight. `cluster_clock.h` lists the invariants.
A node that missed it adds the step to its own time, and keeps the sum if its wall clock agrees. Otherwise its time is void, and only a running time that wall clocks agree with, or an operator, replaces it.
`confirm-time` ends once half of the machines that it reads have saved it.

| Other way | Why it lost |
|---|---|
| Add the step unchecked | It may include a stop or a pause that only the confirmers had. |
| Let the wall clocks replace a void time | That is NL1: a restart would confirm a later step. |

**Cost.** If every confirmer restarts and the step fits nobody else, keys with deadlines are refused until a second `confirm-time`. A reading has four more fields, and a node the file `node/time-step`.
Release 0.4.0 counts no confirmations, so a node that starts beside it still takes its time.

**Tests.** `MissedConfirmation.*` and `ConfirmationSeeds.*`. Built on the code before the fix, all of the first but `IsSavedBefore*` failed, and 16 of the 24 seeds.

**Still open.** With the fix, `Random/ConfirmationSeeds.*/7` failed under `TERCET_SEED_SHIFT=10`: merge-1 was off by 646 s. That run was never traced.
After other changes, none of them to the clock, it passes under shifts 0 to 200, which is no sign of a cure.

A case written from the likely cause does lose a key. One node misses a confirmation, every clock steps two hours ahead, and all confirmers restart. That node's time is now void, and the others rightly wait.
Then it restarts too, and a key with an hour to live is gone. That its time was void is not saved, so the wall clocks decide alone, as in V13, though the cluster was never down as a whole.
A fix would have to save that state. The expected failure is `test_a_restart_of_the_node_with_a_void_time_expires_no_key`.
