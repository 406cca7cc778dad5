# NL2, NL3. A confirmation that most machines missed was undone, or spread a wrong time

Area: time. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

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

**The rest of NL3.** With that fix, `Random/ConfirmationSeeds.*/7` failed on about one draw in 60: a node was off by 646 s. We guessed at the cause, and the guess was a second bug.

The first was traced only later. A node with a provisional time gave a vote to every time that had kept running, even to one that lacked a confirmation. Where those were most of what it heard, it went back to the time that had been corrected.
Such a time may now witness a node's own, but never move it. `MissedConfirmation.OutvotesNoTimeThatHasIt` failed on 20 of 20 draws before that.

The case written from the guess lost a key. One node misses a confirmation, every clock steps two hours ahead, and all confirmers restart. That node's time is now void, and the others rightly wait.
Then it restarts too, and a key with an hour to live is gone. Only that process knew of the void time, so the wall clocks decided alone, though the cluster was never down as a whole.

To save it on that node alone is not enough, as the others stop waiting for a node that is listed as down. So every node with no settled time that hears of a void one saves that in `node/time-void`, and tells the others. It counts no stop until it has a settled time again.

**Its cost.** Restarts no longer end that state, even under right clocks: it takes a running time or `confirm-time`. A node that was away when it ended, and returns only with a start of the whole cluster, makes that start need one too.
The knowledge is lost if every node that has it restarts before it could save it, as on disks with no byte free. That is then a start of the whole cluster, as in V13.

**Its tests.** `VoidTime.*`. All three failed in a build that neither tells of a remembered void time nor waits for it.
