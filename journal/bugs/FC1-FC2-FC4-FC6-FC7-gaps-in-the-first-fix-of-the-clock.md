# FC1, FC2, FC4, FC6, FC7. Gaps in the first fix of the cluster's clock

Area: time. Kind: bug. State: fixed.

**Found by** a model acting as tester of [that fix](HW7-HW2-HW12-V13-a-time-in-doubt-was-believed.md), before any release. Each lost 200 of 200 keys. **Fixed.**

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| FC1 | The cluster started with its clocks behind. `SET EX 30` was acknowledged, and ended as soon as they were right. | Deadlines counted from the saved time, which lacks the whole stop. That was chosen to keep such writes available, and was a new bug. | Nothing bounds the time then, so relative deadlines and all keys with a deadline are refused. |
| FC2 | Two machines missed `confirm-time`, and put the old time back on all. | Any two later times proved that a node had fallen behind. | A time counts its confirmations, and one with more replaces one with fewer. [That had three gaps](JC1-JC2-JC3-JC4-JC7-a-minoritys-time-won.md). |
| FC4 | After clocks went back by two days, `EXPIREAT` for an hour ahead deleted its key. | A step of over a day was ignored, though the boot clocks don't say which side of it was right. | Every step back is a doubt of the same kind. |
| FC6 | During a doubt, one node on each of two machines restarted. The doubt ended everywhere. | Each asked only the other, and took the step for a stop. Running nodes then believed them. | A stop counts only once every node that is up has been heard. No running node believes another's guess. |
| FC7 | HW12 returned if the cluster had last started without one machine. | Its time stayed provisional, and nothing yielded to that. | A resumed time yields to any that is not, and a time is provisional for a day at most. |

The rule that a node believes what another believes served two ends: to pass on an operator's word, and to mend a boot clock that missed a pause. The first now has its count, and the second already had `HasFallenBehind`. So the rule is gone.

**Cost.** A cluster whose fast clocks were corrected during a short stop refuses all use of expiry until `confirm-time`. At first so did one that had only paused,
since each node took the step for a leap of its boot clock and started afresh. A step that is longer than the pause is no longer taken for that.

**Tests.** `DoubtedTime.AStartBehind*`, `MachinesThatMissed*`, `AfterACorrectionOfDays*` and `RebootedMachinesYield*`, and `DoubtedTimeOnTwoMachines.*`.
