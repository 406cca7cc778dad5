# Tests that fail now and then

Area: testing. Kind: check. State: of its time.

## The problem

A scripted test is exact, but any change to the code redraws its random numbers. So a test that passes on most draws breaks work that has nothing to do with it. Worse, its one draw may hide a bug, or make the test prove nothing.

## The method

`TERCET_SEED_SHIFT` is added to the upper half of every world's seed, in `World`'s constructor. That one place covers every rig. We did not give each test more seeds: that multiplies the time of every CI run,
and a sweep is needed only now and then.

We ran the 1,290 tests of `whole`, `log`, `deep` and `control` under shifts 1 to 10, without the tests of scale. Then those that take under half a second, with `upgrade`, ran under shifts 11 to 50 (1,239 tests).
That made 62,460 runs, of which 66 failed, in 16 tests. Ten shifts found 7 of the 16. The second batch already had the first mends of the marks' and the batcher's tests.

## What failed, and what we did

Each mended test then passed 100 shifts or more, except `LeaseUnderFaults`, which had 16, the failing one among them.

| Test | Failed | Cause | Now |
|---|---|---|---|
| `GatewayReads.ABackupWhoseClocksStoodStill…` | 33 of 50 | The gateway had dialled the paused backups in vain, and so left the read to the owner. | The gateway is paused too, and keeps its links. |
| `BothOnImages.StopItAtOnce…`, `Removal.AnEpochChangeStillWaits…`, two of `LastCopyOfAWrite` | 3, 2, 1 and 1 of 10 | The power went in the instant of the reply, which had outrun the marks. See below. | The marks got 2 ms, which hid [KN1](bugs/KN1-a-shard-went-on-without-the-last-copy.md). Only the first test keeps that pause. |
| `Rollback.ABackupWithNoVote…` | 8 of 50 | The epoch became active before the backup's word came, and so ended as sealed and not as outbid. | The members' disks take 10 ms. |
| `LostTail.ARestartedMember…` | 6 of 50 | A fault of the simulator: `ResetConnections` did nothing if its first host had no power, so a record that was meant to be lost arrived. | It resets from the end that lives. |
| `ReadBatching.JoinsLaterTurns…` | 1 of 10 | A beat of 4 ms fell into the test's 0.4 ms. | It starts at a beat. |
| `SpareBackup.AStandbyWhoseDisk…` | 3 of 50 | Status is rightly healthy once others have the standby's work. In the draw that we traced, its disk had room 17 ms later. | The disk must be full, and then have room within 2 s. |
| `Scans.OneEndsThough…` | 3 of 100 | The slow link was the partner's, so commits came with gaps of up to 17 ms, and a hold of 14 ms met none. | The scan runs on the third member. |
| `Decision.RowsThatWereDropped…` | 3 of 100 | The second lookup was answered after the first write had left the lane. | The first lookup stalls, and the row cache answers the second. |
| `Resize.SecondProcess…`, `Namesake.KeepsTheName…` | 1 of 50 each | A bug, [F1](bugs/F1-a-far-folder-never-gets-to-claim-its-name.md). | The bug is fixed, and their delay is gone. |
| `LeaseUnderFaults.*` | 1 of 200, and later 1 of 400 | The old owner served after a salvage that had freed nothing, as the shard waited for an epoch to open. The command says so and exits with 1, but the test took any report for a success. | It goes by the exit code, and orders the salvage again. Tracing this also showed a bug, [F2](bugs/F2-a-salvage-that-came-too-early-exited-with-0.md). |

**The tests of marks read an old value in place of an acknowledged write.** In each, one copy of the write went back to before it, and the other did too or was destroyed or absent, within a millisecond of the reply.
That is the [stated limit](details/log.md#going-on-without-a-member) of marks, for which no write waits. The tests had claimed more than the system promises. With marks that leave only periodically, the three mended tests that use images fail on 5 of 5 shifts.

Release 0.4.0 went on by itself after 45 s in those scripts, and lost the write. Since the fix of KN1 the shard waits, unless `trust_disks` is set.

**A test that passes may prove nothing.** We let the gateway trust its last confirmation for an hour, and the mended gateway test noticed on only 3 of 5 shifts. Its write can take 6 s, and the backups' clocks lost only 5 s of the pause.
They now lose all of it, and the test notices on 20 of 20.

**Wrong guesses.** For the dropped rows, pausing the owner until both answers had arrived still failed 3 of 400, presumably since input is cut at random places. Serving the second lookup on the holder's loop failed 99 of 400.

## What is left

| Test | Failed | What we know |
|---|---|---|
| `ThinLink.*` | 1 of 120 runs, so about one redraw in 15 | The open bug [R71](bugs/R71-a-thin-link-may-first-pass-for-an-outage.md). Here the node was found down after nearly 3 s. The fault is the system's, so the test stays as it is, and its message names the bug. |

A test that fails on one draw in a hundred has most likely not been found. The slower tests have had ten shifts only, and those of scale and of the other folders none.

## A second sweep

Shifts 101 to 104 of `whole`, `log`, `deep`, `control`, `top` and `scan` had 10 failures, in 8 tests.

| Test | Cause | Now |
|---|---|---|
| `Pacing.ClientsThatWait…`, from the first sweep | A bug, [PG1](bugs/PG1-one-slow-sample-held-waiting-clients-back.md). | The test is unchanged. |
| `Flow.AMergeKeepsToItsNodesPace` | It looked for the merge in the instant of the commit, before the merger could hear of that. | It allows 10 ms. |
| `Top.AFullDiskLosesNothing…` | The offer and the news of room come in either order. | It allows 1 ms. |
| `Watch.ALocalReadBehindIt…`, in 19 of 40 draws | It cut one backup off, and expected a stale read, though the gateway may use the other. | It cuts off both. |
| `LargeValues.ArePulledByABackup…` | Its client had no map yet, and waited for a node's greeting in vain, presumably the paused one's. | It fetches the map first. Both passed 110 draws. |
| `BusyHeir.Replays…`, in 2 of 110 | The failover took 6 s: the heir's first proposal was replaced, though its epoch had opened. | Left to the system to mend. |
| `RestoreInto.AStandbyThatLosesThePlace…` | One shard had the newer state. | It assumed that both backups stop at one second, and now stops its writers first. |
| `WrongBootClocks.APauseOfTheOnlyOwner…` | A real hole of 5 s in the archive, when the peers had closed their links to the paused owner. | [Fixed](bugs/JC1-JC2-JC3-JC4-JC7-a-minoritys-time-won.md): the woken node asks again at once. |
| `GatewayFaultRun` 43 | A write got `-UNCERTAIN` after 1 s, just as a dead write node was removed. | Not traced. It did not recur in 180 runs of those seeds, under nine shifts, after bcb0746b. |

Shifts 105 to 108 failed only `Scan.AFewShardsTell…`, twice. It allowed under 5 surveys in 200 scans, where 2.7 is the mean. It now allows the same share of 2,000, and 20 draws had 17 to 37.

## A memory bound that held only by luck

`test_requests_at_the_limits_over_deep_values` failed once in CI, with a write node at 410 MiB against the formula's 400. In 40 runs here its peak lay between 283 and 360 MiB. With
`dirty_decay_ms:0` it was 234 to 238 in six runs, so all that varied was the heap's free pages. jemalloc keeps those for ten seconds with no bound. Each reply of 64 MiB needs whole
buffers, and when small objects of another client had split the last reply's, it took fresh ones. So the formula was wrong about the system, and the test was right.

A shorter decay bounds nothing, since the peak builds up within a second. Purging every large buffer would undo the memory that a worker [makes ready](page-faults.md). So that worker
now purges first, if over 32 MiB are free beside its own block. The peak was then 269 to 301 MiB in 18 runs, and the test is unchanged.

## Two seeds in which a removal never ended

Of 12,000 new seeds, two ended so. Neither was a new fault.

- In 921398, a repeated removal of a backup was refused while etcd was empty, and an older etcd then brought the first order back. Status showed the backup as draining, so the next removal was rightly refused.
  The simulated operator had forgotten the first, and now allows for it.
- In 911880, the only merge node was down, so a log of two had no witness when its owner was lost for good. That is the known outage R26, in which status asks for a salvage.

## A stop that cut a refused pipeline short

`test_a_stop_answers_every_write_that_it_applied[pipelines]` failed once, on a busy machine. A stopping gateway refuses a client's commands for a second, and then closed the connection at that instant. The instant fell between two reads of one
pipeline, whose first 256 KiB were refused and whose rest got no answer. None of that pipeline had run, but the manual says that no pipeline is cut short. The gateway now waits for the client's next pause, for one more second at most. The test is unchanged.

## One address in 64

`PageJoining.JoinsAFullBlockOnce...` failed once, as a block was joined a second time. The joiner retries each block in one pass of 64, chosen by its address, and the test's address is random. It now takes a block that is not due. No assertion changed.

## A third sweep

At a999a71e, `whole` ran under shifts 201 to 208 and most of 209. A test that took over 6 s ran only once. Of 14,816 runs three failed, none with a lost write or a wrong value. A shift holds for that commit only.

| Test | Shift | What we know |
|---|---|---|
| `Random/ArchiveSeeds.*/1` | 202; none of 540 further runs | Status named a latest second, and an export found no time that can be read, twice. One shard lagged by 33 s, and the sweeper, which judged each shard alone, deleted another's base for the last second that all had. [Fixed](bugs/SW9-a-lagging-shard-left-no-second-to-read.md) |
| `Seeds/RaggedStop.EveryShardServesWithoutOneWriteNode/0` | 209 | One shard of 16 rightly waited for the absent node. See below |
| `Holes/RestoreSeeds.*/1` | 209 | A leader on an empty etcd refused the removal of the only backup, and then found the earlier order and drained it. So a merge node's drain was suspended for good. [Fixed](bugs/OP8-R60-O5-one-rule-for-drain-orders.md#a-refusal-by-a-leader-that-had-yet-to-read-the-book) |
| `BusyHeir.*` | 132 and 145, of 1 to 150 | The rest of [BH1](bugs/BH1-a-busy-heir-was-made-to-start-again.md), which costs only time. At bcb0746b it passed all of those shifts, with no fix |

`ThinLink.*` passed all 240 runs of shifts 1 to 30, but R71 is still open.

### The ragged stop

At bcb0746b `RaggedStop` fails under 3 of 60 shifts, each time in one of its 16 seeds. We printed what the new owner knew in those three, and under shift 209. All four are alike.
The absent node was the owner of a late epoch, presumably one that had begun during the stop. One member had restarted with its log intact, but no party or holder that answered had a mark of it.
Marks go through the owner, and most of that epoch's holders were already down, or going.

[The manual](details/log.md#going-on-without-a-member) says that such a shard waits, even with `trust_disks`, since nothing tells that member's disk from an old image. Status names the absent node and a plain salvage. So nothing is lost, and the test demands more than is promised.
It is **unchanged,** and about one redraw in twenty will fail it in that way. An excuse for epochs that began during the stop would excuse just what it tests, and going on without a mark would be a guess.

## How the failures that 0.4.0 left are settled

| Test | Now |
|---|---|
| `AbsentMember.APlainSalvageDoesNotGoOn...`, which lost a write in 2 of 60 draws | The shard [waits](bugs/KN1-a-shard-went-on-without-the-last-copy.md). The loss after a salvage is D7's expected failure |
| `ThinLink.*` | Open as R71, with an expected failure |
| `Pacing.ClientsThatWait...` | [Fixed](bugs/PG1-one-slow-sample-held-waiting-clients-back.md) |
| Seed 911880 | Open as R26, with an expected failure |
| `test_crashes.py`, `test_slow_links.py` | Unchanged. They [passed on a busy machine](checks-still-owed.md#changed-tests), and no failure is recorded |
| Seed 615 | Never traced. [Both likely causes](bugs/RD5-RD3-RD6-scans-and-deadlines.md) are fixed |
| Seeds 90 and 357, a rolling upgrade and a restart | [Not reproduced](bugs/R32-R47-a-slow-start-and-failures-never-explained.md#r47-failures-that-were-never-explained) |
| The case that found [O8](bugs/O8-a-change-of-authority.md), once in seven | Not reproduced, in 10 runs at a load of about 100 |

## A signal that had yet to stop its process

`test_an_old_process_that_stands_still_lets_no_write_run_twice` failed once in CI, at a load of about 100, with a count of 2. It sent its write just after `SIGSTOP`.
That signal stops a process only once the thread that it was given to has had a core. So a lane probably ran the write before the freeze, the repeats were rightly refused, and the test's last, new `INCR` counted on.
With the main thread starved on purpose, 2 of 3 runs failed in the same way. The test now waits until every thread has stopped, and so do three others that send just after such a signal. Nothing that they assert has changed.
A model that had not written this found all four at least as strict. It noted that the cause is not proved, so another failure would point to the gateway, and that two tests still close a connection just after the signal.

We first blamed the gateway, twice. Listening for the hang-up in five spells in place of 50 ms changed nothing.
Then we made a waking process stutter, with 5 to 50 µs between stalls of 60 ms, and 4 of 160 runs ran the write of a client that had gone. Probably a stall of 0.3 to 0.8 s just after waking hides the long one.
With [a patch](patches/stalls-hide-no-longer-one.patch) for that, 0 of 80 did, which is too few to tell, and we found no test that fails without it. It is not applied: that write has an unknown outcome for its client, and its repeats are refused by the doubts and the fence.

## A walk that timed out

`test_kills_and_a_freeze_cause_only_pauses` failed once in CI. In its failover of 5 s, go-redis had one read time out, and then 2,040 writes refused by the fence.
The crowd excuses that fence after a call of 3 s, but did not time its walks, which use the same pool of connections. A timeout in any other call would have been excused, so this one was a walk.
Walks are now timed like the other calls. That excuses one more case of a documented cost: a connection that ends with a reply owed fences the slots that it has lately written, even if that reply is a read's.

## An import that stopped after an outage

`test_an_import_waits_out_an_outage_that_outlasts_the_gateways_deadline_and_applies_each_row_once` once printed 17,119 rows of 20,000, at a load of about 100. Its error and its status were not kept.
An import prints its counts when it fails too, and succeeds only with no row open. Over 50 further runs passed, some on one core and some with stuttering nodes, so the cause is not proved. Reading found two ways to that ending:

- A lane took its deadline from its first order. If an owner refused that one as never applied, while a later one stayed in doubt, the later one got `-UNCERTAIN` after 10 s, and not after the import's minute.
  A lane now has the longer deadline if any of its writes is in doubt. `GatewayReceiptsOfAnImport.*` fails when only the first is looked at. This is the likelier cause.
- The import took a write that was barred behind a fenced one for one that may have run, since that error does not end with "it was not sent". `test_a_row_that_surely_did_not_run_is_sent_again` has that case, which failed before.

## A write node just over a limit of 256 MiB

`test_nodes_fit_their_budgets_to_the_limit` once saw a peak of 259 MiB. Run side by side at a load of 100 to 140, this release peaked at 228, 250, 254, 184 and 244 MiB, and 0.5.0 at 236, 248, 249, 259 and 265.
Both had about 82 MiB before the values of 15 MiB. So the excess is not new. Its cause is not known, and it is not fixed.

## Three scripts that a redraw failed

[Starting new nodes at format version 4](old-versions.md) redrew every script, and these three failed.

| Test | Failures in 16 shifts, before and after | Cause |
|---|---|---|
| `NoisyLinks.LookupsGoRoundANoisyHolder` | 12 and 15 | The median is 21 or 24 ms. It was the [owner that had asked only one holder](noisy-links.md), and is fixed |
| `Seeds/RaggedStop.EveryShardServesWithoutOneWriteNode/9` | 0 and 0, but it fails with no shift | A real bug, and not the case above, as we first thought. The leader gave its waiver, since the candidate had heard a mark of each member. The next candidate, which had the waiver, lacked one of those, and waited for ever. We infer that it came from a party to an abandoned proposal. A candidate now inherits the marks that the last one on its node heard, [unless the shard has served since](old-versions.md#a-second-reading). One on another node still does not |
| `UnheardRefusal.NoWriteIsAcceptedBehindItInTheSameTurn` | 10 and 12 | The node hangs up before it has answered every write. The test now allows that, and reads the key to see that none ran. It then passes all 16 |
