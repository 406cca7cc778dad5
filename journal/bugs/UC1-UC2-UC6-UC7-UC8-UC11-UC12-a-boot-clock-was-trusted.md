# UC1, UC2, UC6, UC7, UC8, UC11, UC12. Each node trusted its own boot clock

Area: time. Kind: bug. State: fixed in part.

**Found by** a model acting as tester, with a preloaded library that moves both clocks of a process together. **Fixed.**

We had assumed that only wall clocks go wrong. But a time daemon that slews the wall clock slews the boot clock too, by up to 8%, and a faulty clock source makes both leap.

| Id | How it showed | Cause |
|---|---|---|
| UC1, UC11 | One clock of six was slewed right by 6 s. Its node served expired keys for good, and archived seconds were shifted. | The steady time runs on the boot clock, and nothing corrected it. The fix of V13 had made that last for ever. |
| UC2 | After such a slew and a restart, every key with a deadline was refused. | That node saved a time 9 s ahead. |
| UC6 | Two slewed machines came back from a partition, and locks of 8 s ended after one. | Any two later votes proved that a node had fallen behind. |
| UC7 | With 120 machines, one slewed node expired keys 1.7 s early. | Votes are kept as offsets from the boot clock, so old ones strayed with it. |
| UC8, UC12 | Both clocks of one owner leapt ten minutes. 98 of 200 keys were gone, and its shards' archives lay in the future. | A silence that the wall clock had seen too passed for a pause. |

**Fix.** Two rules.

- A node whose steady time lies over 250 ms outside that of most freshly asked machines takes their times, and drops its old votes. One answer that differs makes the next poll ask 14 machines. This replaces the rule of two votes.
- The time of a silence counts only once most of those machines have confirmed it.

**Options that lost.** Plainly following the median would stop the steady time from following drift: each node does that at its own moment, and the first would be pulled back. So a vote is the range between its two times.
Correcting only the steady time fails in a large cluster, where the stale votes hold the shown time wrong for up to 43 minutes.

**What the first version got wrong.** Another model, acting as tester, found these within half an hour.

| Id | How it showed | Fix |
|---|---|---|
| GT1 | An owner that was paused for 3 s, and kept its shards, left a hole in the archive: the waiting writes were logged under an unknown second. | They wait for the witnesses. A batch from before the pause keeps its old second. |
| GT2 | Two machines that leapt together were each other's witness, and 76 of 200 keys went. | It takes a majority. That passed in the simulator, but real processes still lost the keys: once corrected, one saw that its own wall clock agreed with the other's time, and concluded that it had missed a pause. That now needs a wall clock that has jumped against the boot clock. We also weighed believing only machines that had no silence, but a frozen one has none and is wrong. |
| GT3, GT5 | With two of six machines down nobody was corrected, and status did not say why keys were refused. | The machines that are up vote. A node with no witnesses shows `time-in-doubt`. |

**A slewed node that is cut off from most** had no majority to go by, and expired a key 4 s early. It now lets deadlines pass only once the machines that it does reach agree, and refuses keys while they are over 2 s apart.
So a right node that reaches only a wrong one expires keys late. `WrongBootClocks.AnOwnerThatIsSlewedWhileItReachesOneMachine*` failed before that.

**What was left in 0.5.0.** Both of these broke the promise that a minority of wrong clocks expires nothing early. [0.6.0 fixes them](../bounded-clock-error.md), and their tests are in `tests/whole/unconfirmed_time_test.cc`.

| Id | Case | Expected failure |
|---|---|---|
| UC8 | A leap of under 2 s can't be told from a late timer, and is corrected a round trip after the next poll. A key can expire that much early. To doubt every shorter silence would refuse expiries at each hiccup of a busy machine, so it was not built. | `test_a_small_leap_of_one_machine_expires_no_key_early` |
| UC1 | With over 15 machines, a slewed node that is cut off from most is still not corrected. A poll asks only a few there, so it is usual to hear no majority, and one wrong clock would put every node that asks it in doubt. | `test_a_slewed_owner_that_reaches_few_machines_expires_no_key_early` |

**Cost.** After a pause of 2 s, a node refuses relative expiries and overdue keys for one round trip. No format changed.

**Tests.** `WrongBootClock*.*`, each of which fails without its fix.
