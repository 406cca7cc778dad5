# JC1 to JC4, JC7. A minority's time won

Area: time. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.** JC2, JC4 and JC7 came from our fix of FC2, and the others were gaps in that of UC1.

| Id | How it showed | Cause |
|---|---|---|
| JC3 | Both clocks of one machine of three leapt two hours. Another rebooted, and 200 of 200 keys with an hour to live were gone. | The first did not believe its own time, but handed it out. The copy then counted as a second vote. |
| JC1 | With one machine of three down and one slewed, 99 of 200 locks were granted twice. | The bounds of two votes always hold a node's own time. |
| JC2 | `confirm-time` met two cut-off machines of nine with wrong clocks. All took their time. | They counted only the machines that they heard, and a time with more confirmations replaced any other. |
| JC4 | A woken virtual machine set all times back by 40 s. | The others had restarted, and forgotten their count of confirmations. |
| JC7 | In a half-upgraded cluster, a node that paused after `confirm-time` refused every expiry. | Nodes of 0.4.0 have no such count, so none was its witness. |

**Fix.** It takes most of the machines that are up to move a time.

- A confirmation needs such a majority. Its count is saved, and a time with a lower count is still a witness if it is the same time.
- In a tie, deadlines pass by the earlier side and are set by the later. Past 2 s that is a doubt. If the wall clocks agree with one side, it wins.
- A reading says how far its time may be off. A node that takes it goes by its own wall clock within that range, and still waits for witnesses. Only a time that a node is sure of is saved.

**Options that lost.** We could have refused to hand out a doubted time. But machines that kept running would then lose to rebooted ones with wrong clocks after any pause of 2 s.
And in a tie, the side that had no silence could have stayed sure. But it can't tell the other's leap from a pause that its own clocks missed.

**What the first version got wrong.** Another model, acting as tester, found these within half an hour. MT3 and MT7 were older.

| Id | How it showed | Fix |
|---|---|---|
| MT1 | Two of five leapt, and two right ones answered late. The two were most of those heard, and keys expired. | The dissent is counted among all who are up. We had counted among the heard, to spare large clusters a second of doubt. |
| MT2, MA1 | We had dropped the count of confirmations, as one rule fewer. A majority that had missed a confirmed step back then undid it, and keys expired. | Bounding the shown time by the wall clocks was not enough, as the next tester showed: the archive goes by the steady one, and returning machines sync late. The count is back. |
| MT3 | `confirm-time` in a dispute dropped the running time, and a dead machine's old vote then sided with the leap. | Clocks that disagree replace no agreed time. |
| MT4 | The new fields took the number of the count, which misled a build from between the releases. | They follow it. |
| MT6 | A clock that was put right to within 0.3 s broke no tie. | Within a second is enough. |
| MT7 | With most machines away, `confirm-time` succeeded and changed nothing. | It judges by the machines that it has read, and so fails. |

**And the second.** A third model found these.

| Id | How it showed | Outcome |
|---|---|---|
| NL1 | All clocks stepped, and a node with a higher saved count restarted. It rejected the running time, and its count confirmed the step for all. | Fixed: a node that starts takes a running time, with that time's count. `OneHigherCount.*` shows it. |
| NL2 | A node with a higher count missed a pause, and set the others back. | A time that its own wall clock contradicts replaces no other. The rest was [fixed later](NL2-NL3-a-missed-confirmation-was-undone.md). |
| NL3 | Those who had obeyed restarted before the others heard of it, and the time had to be confirmed again. | The price of NL1's fix, and [fixed later](NL2-NL3-a-missed-confirmation-was-undone.md). |

**Also found.** `WrongBootClocks.APauseOfTheOnlyOwner...` failed on 5 of 41 draws, before this change too. The woken node's first questions went into links that the others had closed, and the next poll came after the writes had stopped waiting.
It now asks again at once, as `WrongBootClocks.AWokenOwner...` shows.

**Cost.** While two machines are up and over 2 s apart, both refuse the keys between their times, where one used to answer rightly and the other wrongly.

**Tests.** `OneClockOfThree.*` and `AMinorityOfClocks.*`, all of which failed before the fix.
