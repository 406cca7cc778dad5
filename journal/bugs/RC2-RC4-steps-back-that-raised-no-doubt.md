# RC2, RC4, ST1. Steps back that raised no doubt in time

Area: time. Kind: bug. State: fixed.

**Found by** a model that tried the first fix of [PC1](PC1-a-step-back-deleted-keys-with-future-deadlines.md), on real processes. **Fixed.**

| Id | How it showed | Cause |
|---|---|---|
| RC4 | With two of four machines down, every clock went back ten minutes. All 300 deadlines of five minutes ahead deleted their keys, status showed nothing, and `confirm-time` never ended. | The shown time needed most of all listed machines, and the dead ones kept their last votes. So there was never a doubt to refuse by, or to confirm. |
| RC2 | After such a step, a life just longer than the step was accepted, and ended within 2 s. | Only deadlines that had passed were refused, and the owner's time ran on for two polls. |

**Fix.** A doubt destroys nothing, so most of the machines that are up, or that answer, are now enough to say that the clocks have stepped. That takes at least two. Drift and the length of a stop still need most of all, since they move the steady time.
The check of PC1 goes by the machines that are up too, and covers deadlines of up to 4 s ahead, which ends RC2.

**ST1,** which that fix caused, and the next model that tested it found. The machines that were up could also end a doubt. Three of five clocks stepped back, two of those machines died, and 40 of 40 deadlines then deleted their keys.
Either majority now raises a doubt, and it ends only when neither demands it. We had let those that are up overrule the rest because, after a confirmation, the old votes of a dead majority would raise the doubt again. A confirmation now drops those votes.
If most machines die with stepped clocks, setting the others right ends no doubt until some of them return or are removed. `DoubtedTime.OutlastsTheMachinesWhoseClocksStepped` failed before that.

**Cost.** Wrong clocks on most of the machines that are up now cause a doubt, with its refusals, even if they are a minority of all. `confirm-time` then takes those clocks, as the manual says.

**Tests.** `MostMachinesDown.*`, which fail if `Demand` returns the count of all. The second deadline of `DoubtedTime.AStepBackThatSparesTheOwner*` is RC2's.
`AMinorityOfClocks.LosesNoKeyToTheMajority*` had expected a first `confirm-time` to fail with three of seven machines up. It now expects the doubt there.
