# A second reading of edited and deleted tests

Area: testing. Kind: check. State: current.

A model that had written none of these changes asked of each whether the tests are as strict as before.

## Three edits since c55ce9a6

| Edit | Verdict |
|---|---|
| `test_against_valkey.py` no longer sends `EXEC` with an argument. | Slightly weaker, and now mended. Such an argument is a condition, so the reply can't be that of Valkey 9.1. Unit tests had the refusal and the end of the transaction, but none had the end of the watches. `Conditions.AMalformedOneEndsTheWatches` does. |
| Each `ByHand` gateway of a cluster has its own port. | As strict. A test keeps one port through all its restarts, so it only stops inheriting the crash of an earlier test's gateway. No assertion changed. |
| `BackupsOnly.NoReadGoesToAWriteNode` subtracts the owners' own listings. | As strict. Only write nodes list shards, and each finished listing took at least one counted read. So the subtraction can't hide a client's read, and the comparison is still exact. |

The first edit also shows that the promise of replies "byte for byte as Valkey 9.1" does not hold for an `EXEC` with
arguments.

## Tests that went with format versions 2 and 3

| Deleted | Replacement |
|---|---|
| `AbsentNodeAndUpgrade` | There was none. `FromVersion4.AShardWaitsForAnAbsentMember*` takes the same steps from version 4 to 5. It can't check that no watermark is kept before the upgrade, since version 4 keeps them. |
| `ExpiryBeforeUpgrade` | Expiry is no longer gated, and the test of the lease's refusal did not go on to the cure. `FromVersion4.KeysExpire*` and `FromVersion4.ALeaseIsRefused*` have the two halves. |
| `UpgradeOfTime` | One test showed that a deadline of version 2 does not end early, and none that it ends. `FromVersion2.ADeadlineThatWasSet*` shows that it is at most a week off, and draws nearer. It fails if the measured time starts again from zero. |

The new tests of upgrades pass with 20 shifts of the seed. The whole week was simulated once, on the killed cluster of
0.2.0: all 68 deleted keys had their versions after 162 hours, and none after 168. That took 19 minutes, so it is not
among the tests.

## Edits since cdc41916

| Edit | Verdict |
|---|---|
| `Rests.*` replaced the test of a loop's rests. | Weaker, and now mended. None went through `Runtime`, or woke the loop from another thread. `Loop.InAStreamOtherThreads*` does. The old form also passed on a busy machine with no rests at all, so this one looks at every ten turns. |
| Two tests of `ReadsBesideAStream` moved to 16 nodes. | Weaker, and now mended. Nothing counted a narrow cluster's echoes, or the reads that its backups leave to owners. The old bounds hold there too. |
| `TightHolders.DrainInAWave` was given a seventh merge node. | Rightly so. With six, the drain is refused at once for lack of room, and `TightHolders.ADrainThat*` now holds that. We first thought that it passed with six, but had run a stale program. |
| `MergePace` no longer lifts the pace on every tight disk. | As strict. That is the change itself, and it still asks for no limit once the room is nearly gone. |
| The expected failures of RK1, RK2, RM1, HS1 and TF3 became ordinary tests. | As strict or more. TF3's fails with the old names. HS1's runs on one seed, where the expected failure tried up to twelve; it passes on twelve. |
| `shifted_clock.c` takes an offset in seconds. | Nothing changes without its variable. |
| OU6's pool of 6,000 may now be refused in part. | The same bound on memory, and a floor for those that are served. |
| PR6 is an expected failure again, beside a count of links. | The same load. The count is 21,185 at cdc41916, against a limit of 3,600. No ordinary test asks that its writes succeed. |
| `examiner_test.cc` and `gateway_repeats_test.cc` were split. | No line was lost. |

## Edits since e838c61a

Models that had written none of these changes read them.

| Edit | Verdict |
|---|---|
| The tests of the time daemon's timer, and of the last release. | As strict. |
| `QuietKeys.AWriteEndsExactlyTheKeysThatItNames` keeps its keys under one tag. | As strict. A real range never leaves a tag. |
| `test_the_manuals_examples_work_as_written` restores before the switch. | As strict. The read that it no longer makes is asserted as a refusal elsewhere. |
| The quarantine's tests, for [exact repeats](exact-repeats.md). | Most are as strict under the new rule. Four were weaker: the chain of cancellations, the prompt hang-up, the nameless reset, and the checker's excuses, which can't catch a return to fences by key. |

The hang-up, the nameless reset and the chain have been mended since.

| Later edit | Verdict |
|---|---|
| `BackupsOnly.NoReadGoesToAWriteNode` expects no read at all. It had taken its baseline in the middle of a listing. | Stricter. |
| Two tests of rights expect the new replies behind a denied `MULTI`. | As strict. They still compare exact bytes. |
| `ReloadsDoNotMakeAWriteYounger` names Lettuce, and the rollback's test kills only after a write shows. | As strict. |
| `ANilWaitsForACountAndForALongPipeline` has its short pipeline arrive in one piece. | The same assertions. The simulator had cut it between two commands, which makes it two pipelines. Our first guess, that a count hid the outage, was wrong, and its fix was dropped. |
| `test_a_stop_answers_every_write_that_it_applied` excuses a pipeline that is cut after the gateway's two seconds, if none of it was applied. | **Weaker.** On an overloaded machine the gateway saw no pause between 77 pipelines. The test does not check that there was none. |
| `GatewayLostCalls` accepts a write behind any refusal that its job has read. | **Weaker.** It should demand that the refusal was read before the write was sent. |

These have been made strict again since. The model that did it also wrote the changes, so they await a second reading.

| Check | Now |
|---|---|
| `test_a_stop_answers_every_write_that_it_applied` | It has no excuse. The gateway had polled for a moment at which the client had read all and sent nothing new, and a prompt client leaves none. It now notes the pause in sending, and asks what has been read when the next call arrives. The pause that it wants shrinks from 10 ms as its time runs out. On a busy machine the old program failed 22 of 48 runs, and the new one none. |
| `GatewayLostCalls` | The refusal must have been read before the write was sent. The product passed as it was, on five shifts of the seed. |
| The checker's excuses for a fenced write | Only an equal write, a part of a lost transaction, or a check-and-set of the same key. Its tests had fenced another value of the key, and now hold that to be wrong. We first forgot the parts, which one seed showed. It also knows [QR5](bugs/QR5-a-second-loss-forgets-the-first.md)'s rule. |
| `test_backlogs.py` | It waits for 10 s, and not 60. The product was not changed: its longest wait was 2.2 s, and 3.2 s with twelve busy loops on its four cores. That goes into 4 million refusals of 9-byte commands, in two passes over what the sockets can hold. |

## Edits for KB2, OT1 and V13

A model that had written none of these changes read them.

| Edit | Verdict |
|---|---|
| `NoTimeDaemon.AShortStopNeedsNoOperator` was replaced by three tests. | As strict under the new rule, since its outcome was the bug. No test has the first start of a folder that 0.6.0 wrote, which we tried on real processes. |
| The second stop of `AnOperatorMayVouch*` was of the processes alone. | Slightly weaker, and now mended. A kill keeps unsynced writes, so it no longer showed that the end of the wait is durable. All machines but one lose power again. |
| The rollback's two "prolonged" keys have a deadline of their own. | As strict. They still must come back, now with an exact deadline. The old case, a key with none, is "shortened" and the sliding key of the new test. |
| Five tests of imports remove a checkpoint before they repeat. | As strict. The two sweeps assert that no failure is only a refusal for a checkpoint. The other three still match their own errors, and their repeats must succeed. |

## Edits for one standby, the far beat and the gateway's fixes

A model that had written none of these changes read them.

| Edit | Verdict |
|---|---|
| The stop's test, `GatewayLostCalls` and `test_backlogs.py`, as above. | Stricter. |
| The checker's excuses for a fenced write, and their tests. | Stricter, but for two excuses that the promises allow: a fence that begins anew, and a part of a transaction that is over 15 s old. |
| `standbys_test.cc` was written anew. | Weaker, and now mended. The old test bounded an heir's gain for every owner, and the new one for six. `*WhicheverOwnerIsLost` has all. The test of an heir's zone did not look at its zone, and now does. |
| `Capacity.EveryDutyFollowsItAndComesBack` lets a slow node have no votes. | Weaker, and now mended. That follows from one standby, but spread standbys still serve before the upgrade. The old bound holds for them again. |
| `PeerCounts` and `Locality`. | Stricter. The same limits now count every standby, where eight counted as two. |
| `Scale.TheFirstLayout*` has uneven machines. | The same assertions. Only so has the layout something to refine, which the fault must meet. |
| `test_standbys.py` awaits a gathering, and not a spreading. | As strict, and from two releases. |
| The checker of commits passes a first epoch that has only two records. | Wider than its reason, and now mended. It also passed an heir that dropped the second. The later epoch must now begin the log anew. `Creation` passes with 18 shifts of the seed. |
| `FarBeat.IsKeptByAThinStream` compares far beats with flushes. | Weaker, and now mended. Nothing bounded the flushes, and the old bound holds. |
| The other tests of the far beat, and of `FarRounds`. | As strict under the new rules. Readers pause unevenly since a steady pause now means a loop, which has its own test. |
| `LetsAStallDelayOnlyItsFirstWrites` allows 37 ms and six slow writes, for 35 ms and three. | **Looser**, in the commit that changed the hedge. The old limits fail at about 50 of 300 shifts, with at most 35.4 ms and five. We did not run those shifts before that commit, and left it. |
| `AHeavyStreamLeavesTheSpareMemberLittleToCatchUp` allows a beat more. | **Looser** by the records of one hedge, which the spare member already has. We read it, and left it. |
| `AnOperatorMayVouch*` cuts the power of all machines but one. | As strict under the new rule. |
| `ArchivePowerCut` has the small debt limit again. | Stricter. |

### Trials of the gateway's fixes

These found [QR7](bugs/QR7-a-versioned-write-passed-a-long-calls-doubt.md), [QR8](bugs/QR8-a-lost-multi-hid-a-refused-repeat.md)
and [QR9](bugs/QR9-a-slow-repeat-got-to-its-lost-writes-too-late.md), and [CRQ1](bugs/CRQ1-a-second-loss-forgets-a-crash.md), which is open.
The rest found nothing.

| Trial | Result |
|---|---|
| Marks of 2 million similar commands, in 15 shapes | 272 to 489 collisions, where chance gives 466. The build already needed a processor with the CRC. |
| 13 forms of `SET`, by a user who may only write, and one who is `versioned-only` | None read the value or passed the rule. |
| A pipeline lost across a reload, from 0.6.0, to it, and within this release | All 700 repeats were refused, and ran after 11 s. |
| Five stops under four threads of redis-py's pipelines | Every counter equalled its confirmed writes. |
| Six threads of django-redis's counter, through two reloads and an outage | 27,527 different counts. The six calls in doubt ran once. |

RL7's fix was read, and only its own tests were run.

## The last fixes of the gateway, the audit and a lost standby

A model that had written none of these changes read them. The verdicts rest on reading, and it ran none of their tests.
Only QR11 and the pause that QR10 leaves were tried, on real processes.

| Change | Verdict |
|---|---|
| QR7 and QR8 (1b21a2cd) | Right. Both refuse more, within the old limits of time. QR8's twin after a crash is [CRQ1](bugs/CRQ1-a-second-loss-forgets-a-crash.md), which has its expected failure. |
| QR9 (1b21a2cd) | Right for its cases. QR10 replaced its lead-in, and kept its tests' assertions. |
| QR10 (df759182) | Right for its cases, but it **caused [QR11](bugs/QR11-an-older-fence-hides-a-slow-repeat.md),** in which writes run twice that did not before. A slow repeat with a pause still runs twice, too. Both break the promise that a repeat is refused to its end. |
| Innocent clients after QR9 and QR10 | A remote one that streams may have equal writes refused for up to a minute after the fence has ended. |
| The new row in the promises' table of refusals | **Weaker** for such clients, since it allows a refusal that the table did not. And the code refuses more than the row says: a client may also have run as many more writes as the lost connection had had refused. That count has no useful bound. |
| The audit reads the backlog of manifests (bdefa3a0) | Right, and as strict. No limit changed, and it sees new files sooner. It passes over only files that a later manifest on a disk has dropped. It now shares the holder's parser, whose behaviour is the same. |
| The restored checks (ac969854) | Stricter, all five. 831e04e6 only adds an expected failure. |
| A lost standby's shards take no turn (ce0ed4f9, 98d75a2f) | Right. Only the pace changes, and the bound on shards that open at one owner still holds. The rule does not ask whether a backup is up to send the log, so with none the owner sends all at once. |
| Its test got more backups (e3bef247) | Stricter, with the same limit. Its author found that it had passed without the rule. |

The README lacked CRQ1 and QR6, and both lists of known issues lacked what QR10 leaves. They now have these, and QR11.
QR10's remainder and QR11 still need their expected failures in `tests/known`.
