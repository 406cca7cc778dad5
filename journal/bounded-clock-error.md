# The clock's error has a bound

Area: time. Kind: decision. State: current.

**The problem.** Three cases let a key expire early, each with an expected failure in `tests/known`.

| Id | Case | Early by | Now |
|---|---|---|---|
| UC8 | Both of an owner's clocks leap | Up to 2 s | Under 1 s, which is assumed anyway |
| UC1 | An owner is slewed while it is cut off from most of over 15 machines | A twelfth of that time, with no limit | The same 1 s |
| V13 | The whole cluster starts with most hardware clocks off | Up to a day | Not at all, if a time daemon syncs within five minutes |

**The rule.** Time that most machines have not confirmed is uncertain, and no deadline passes within the uncertainty. Each part cures its own row alone.

## A leap

A node looks at its boot clock four times in each poll, so a gap of one second is a silence, where it took two. Votes from before a silence don't count. The price is that a stall of 0.75 to 1 s now
holds expiries for a round trip.

## A slew

The bounds part by a twelfth of the time since most machines confirmed it, less the second that is allowed. In a large cluster, those that are asked in turn never make a majority, so a node asks 14 contacts
once 6 s have passed. That is two questions a second for each node, on links that mostly exist. It was not timed at 1,000 machines.

| Choice | What we tried or weighed |
|---|---|
| Both ways | A first prototype only lowered the earlier bound. A clock that is slewed back then serves expired keys, and sets locks that end early after the repair. |
| It is a doubt | Only raising the later bound would lengthen a lock of 30 s by 49 s after ten minutes, with every clock right. So from 24 s on, spans under a thousand times the width are refused, as in any doubt. A day's expiry is taken for nine minutes, and a month's for four hours. |
| The archive keeps the best guess | The prototype named seconds by the earlier bound, which with right clocks would be off by the whole uncertainty. A hole would cost the restore points of a disaster. Machines in reach that disagree make a hole, now in large clusters too. |
| A copy inherits the age | We first sent the uncertainty as `may_lead_ms` and `may_lag_ms`, which a learner settles by its own wall clock. `DoubtedTime.RebootedMachinesThatHaveStoppedWaitingYieldToThoseThatKeptRunning` then lost its key: machines two hours ahead moved the copy by 29 s, found that it no longer fitted its sender's wall clock, and kept their own time. |
| What surely expired is logged | We expected refusals only near a deadline. But in a doubt, every overdue key with no stamp was refused. Now the refusal of a read logs the earlier bound, and a write ages its rows first. Other doubts are as they were. |
| The last machine that is up trusts itself | Otherwise the survivor of two would refuse locks for good. |
| Only the nearest contacts | Three machines have all others as contacts, for the first count, and would have asked a thousand every 7 s. |

**What is assumed.** As before, the machines that are listed as up vote. Our first tests of two slewed machines failed for that reason: the controller listed the 18 others as down, and the two confirmed each other.

## A power cut

A wall clock that a daemon used to keep has no vote until the daemon has it within 2 s again. The time is then unknown, which is a state that the clock had already, with its trouble and `tercet confirm-time`.

| Option | Verdict |
|---|---|
| Order the units after `time-sync.target` | Done too (OU11). But it waits only if a wait service is enabled, helps no container, and holds back keys with no deadline. |
| Let unsynced clocks vote, and only put off counting the stop | A machine with no hardware clock resumes from its saved time, so the stop looks like none and expired keys are served. |
| Read `STA_UNSYNC` | chrony leaves it set without `rtcsync`. We read the kernel's highest error, as systemd does. |
| Always wait for a sync | Every start on machines with no daemon would cost five minutes. |

With no daemon V13 remains, as an assumption, and keeps its test.

## Tests

One build had all three parts switched off.

| Test | In that build |
|---|---|
| `SmallLeap.*` and the four of `CutOffFromMost` | Fail. Two of them were the expected failures of UC8 and UC1 |
| `TimeDaemon.*` | Six fail. The seventh only shows that an operator can end the wait |
| `ManyMachines.AnIdleOwnerKeepsItsTimeConfirmed` | Not run. It guards against a doubt in a healthy cluster |

`test_clocks.py` repeats the power cut on real processes, with a preloaded `adjtimex`. No real time daemon was tried.

## A try by a model that did not write it

It ran real processes under a load of keys with deadlines, and compared the refusals with those of release 0.5.0.

| Tried | Outcome |
|---|---|
| A roll from 0.5.0, node by node | No refusal, and no key gone early |
| One of three machines down, then a stall and a restart of an owner | The same |
| Five of nine machines and the controller frozen for 40 s | As the manual says. If an owner then stalls for a second, it refuses every relative expiry, and the archive has a hole, until most machines are back. That stays so |
| All nodes stall for 1 s, 12 times | **Broke.** Release 0.5.0 refused nothing. Now every direct write to the slot was refused each time, plain ones too, and 4 of 12 `TTL`s through a gateway |
| Reading what ntpd tells the kernel | **Broke.** Many releases start by setting the bound to 16 microseconds, where 16 s are meant. That ended the wait before any sync |

A stall had become a silence at 1 s, but only the archive's writes waited for the witnesses. Now all commands that set or meet a deadline do.
After that, none was refused, with 3 or 20 machines and with or without the archive. `Stall.*` and a test in `test_clocks.py` fail without it.

The first fix passed in the simulator, and changed nothing for writes on real processes. A write is marked as lacking the time when it arrives, and is refused
for that a round trip later. With fast links the witnesses had answered by then, so the wait was over and the old mark counted. The second test of `Stall` has such links.

The start of ntpd is now told by its two numbers, which the test's `adjtimex` imitates. No real daemon was run.

**That fix could lose a key,** as a third model found by reading. A write that arrives in a stall has no time of its own. The queue saw the time, and the command then read the clock again.
A second stall between the two left it with zero, so `EXPIRE k 3600` answered 1 and deleted the key. The window is a few instructions, so the test holds the node there with a debugger. It lost the key in both runs before the fix.
The queue now looks again after the decision, and refuses. Passing its time to the command would spare that rare refusal, but changes the interface of every backend.
