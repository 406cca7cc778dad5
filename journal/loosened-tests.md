# Were the loosened tests wrong?

Area: testing. Kind: check. State: of its time.

A fault test may be changed only if it was wrong, and its replacement must be as strict. A model that had written none of these changes read each one,
and where it could, ran the old form on today's code. "Draws" are values of `TERCET_SEED_SHIFT`. A verdict with no figure rests on reading alone.

## Changes between 0.3.0 and 0.4.0

| Commit | Change | What the old form does today | Verdict |
|---|---|---|---|
| 655103e5 | A chain of decisions had 25 ms, not 1 | Passes 500 of 500 draws | **Put back.** The write that now leads the chain was all that the test needed |
| 655103e5 | Zones wait for health once more | Not run | As strict. It has since been narrowed to 10 s, and to runs in which a move began |
| ad109cd0 | Freezes of 3 s, not 2, before probation | Fails 34 of 60 | The old test was wrong: a node with no shards is down after 2 s *and* a probe. But 3 s was too generous. **Now 2.3 s,** which passes 200 of 200 |
| f0f1131a | A salvaged shard has 20 ms to open, not 3 | Fails 1 of 500 | The old test was wrong. Nothing promises 3 ms, and the new one writes at the first instant, which is what it is after |
| cfb1f778 | At most 10 peers on average, not 7 | Fails, at 8.25 and 8.86 | Weaker, as the stated price of spreading copies. It hides no bug, and the bound of 14 on any one node stayed |
| a752a20b | 300 s, not 60, for a pipeline's head | Not run | As strict. The wait is for the library's own work, before any fault |
| 1b97580b | At least 10 scans beside writes, not 20 | | Overtaken: the test now demands 300 |
| a3141bc3 | 2 ms of delay in `Namesake.*` and for a twin | Fail 21 of 40, and 1 of 100 | It hid [F1](bugs/F1-a-far-folder-never-gets-to-claim-its-name.md), which is fixed. **Put back** |
| ea7c2508 | `hand_off_after` of 250 ms, not 5 s, with 4,096 shards | Not run | As strict about memory, but it hid [V12](bugs/V12-hand-offs-came-late-with-many-shards.md), which is fixed. **Put back** in `test_thousands_of_shards` by 4d590a97. b29cfba0 undid that under the title of putting its timing back, and gave no failure as a reason. It has 5 s again: in one run the largest node took 120 MiB of 148 |
| ad08d329 | Three fault tests cut a dead backup's wait short | The plain case, run once on real processes, had all its copies after 596 s | The old tests asserted the time from before V4, an accepted cost. Ten minutes are too long for CI, so `LongReboot.TheWaitEndsAfterTenMinutes` keeps the plain case |
| 4aff83d9 | Status may become healthy beside a silent gateway | Not run | As strict about gateways since 535f674c, which checks at once that no reason names one. The one failure was never explained |
| ec8ac434, 84cfc94e | The seeds' operator finishes a refused drain | | It hid the rest of R60, which is [fixed](bugs/OP8-R60-O5-one-rule-for-drain-orders.md), and held by `DrainOrder.*` |
| cb8c24db | The audit excuses older placements in one zone | Not run | The old audit was wrong. Only epochs seen while the removal was still refused are excused, and the last look at the disks excuses nothing |
| ca81229e | The audits wait for the absent node | | Health can't be demanded, as its shards now wait for it. **The audit of status is back** while it is away. It passed in 500 seeds, of which 38 have that fault |
| 977ebce7 | The seeds' operator deletes `set-aside/` | Without that, 2 of 500 seeds fail, both after a salvage | It hid [X42](bugs/X42-a-plain-salvage-sets-files-aside.md), which has since been fixed. The operator may delete only in a run with a salvage, and the audit then goes on where it used to give up. The reviewer wrote that rule; another reader's verdict is at the end |
| 4928a3ac, 00f46778 | go-redis may get an error after its timeout | | The keys in every shard are stricter. The error is the accepted cost of fences; see below |
| b6192126 | The expected failures of D7 and D8 were removed | | Both bugs remained. **Put back** |
| None | The checker excused writes behind a refusal, and the promise left out a double count | | It hid [V5](bugs/V5-writes-passed-refusals.md), and **the excuse is gone.** What is left of V5 and of A1 has expected failures |

## Changes for 0.5.0

These were read at 07c66512, and not run in their old forms.

### Weaker

| Test | What is lost |
|---|---|
| The libraries' crowd | go-redis was excused all refusals for 15 s after any call of 3 s. **Now** for the fence's 10 s and one more, counted from that call or from a stall under the fence |
| `FENCED` in the checker | *Any* lost reply in the last 75 s excused it, and `faults/rig.py` allowed it in every test. **Now** it needs a connection that ended with no reply, had written that slot within 15 s, and was lost within 11 s, stalls aside. Only the test that stops a gateway allows it. A history does not name senders, so the checker can't see a fence that covers the wrong one |
| `GatewayRepeats.OtherCommandsAndOtherLoginsAreNoRepeats` | Its first half asserted the bug, and its second was lost. **Now** `Keyrings.AnotherUsersWriteIsNoRepeat` has that |
| The archive with clocks set back | The assertions are the same, but now follow a `confirm-time`. These tests no longer cover a step back that nobody confirms, which is the ordinary case. `ClocksSetBack.AndNotConfirmedChangeNothing` now does, for seconds, retention, snapshots and a standby |
| `Pacing.*` | **Put back,** but for the memtables of one test. With 256 KiB that one fails 7 of 20 draws, counting 8 flushes and not 9. In the three draws that we traced, passing or not, the top leaps from 64 KiB to over 256 in the middle of the count, as a hand-off is sorted. Writes then rightly wait for the slow disk, and the phase of the beat decides. It now has 2 MiB, and its small `top_bytes` again |
| A power cut with one node away | It sets `trust_disks`, and allows a note of "may have lost". That follows from the fixes of KN1 and V22 |

### Unchanged, with a bug behind them

| Test | Verdict |
|---|---|
| `BothOnImages.StopItOnceAMark...` | It keeps its 2 ms, and its name now says so. The case without them is D8's expected failure |
| `AbsentMember.APlainSalvageDoesNotGoOn...` | It was right, and failed by D7. It is now a passing test of the wait, and an expected failure of the salvage |

### As strict, or stricter

| Tests | Why |
|---|---|
| `Disks.AnAddedBackupFreesTwoFullOnes` | Run in its old form, both backups freed themselves of spare segments before the new one got a shard. The new setup is right, and the test now asserts that both are full |
| The audit of removals | fccf4749 excused `set-aside/` a second time, and gave the audit up. It is reverted |
| Four that run `confirm-nodes` | Every assertion stays. They demanded that a blank control plane go on by itself, which is O28. They don't check that it waits first, but `BlankControlPlane.*` does |
| `LastCopyOfAWrite.*`, `Removal.AnEpochChange...` | The pause is gone, and they run for five minutes. The exact causes moved to `LastCopyOfAMarkedWrite.*`. The last now runs a plain salvage before it reads |
| Those that set `trust_disks` | They test going on unaided, which is no longer the default |
| Expiry in doubt, the alarm over an unacknowledged write, walks over two servers, two of a gateway's memory | They asserted HW7, V22, RD4 and SU4 |
| Repeats at a gateway | A write that never left may now run in the repeat, and each count is still at most once. W41's outage of 8 s still outlasts the library's timeout |
| Promotions and damaged objects | They name their aim, and verify must name more |
| Upgrades | The two old tests moved to `test_earlier_releases.py` |

## The later changes for 0.5.0

Six models that had written none of them read these. We then mended what they found in the tests of expiry, of local reads and of thousands of shards, and the authors did so for drains and twins. Nobody has confirmed a mend of these.

| Test | What is lost |
|---|---|
| `LEFTOUT` and `FENCED` in the checker | One refusal excused the first for good, and any slow call renewed the second. Both are [tightened](sender-fence.md) |
| go-redis's crowd | Any call of 0.4 s renewed its excuse of 11 s. It now grows only by the stalls |
| AR4's hasty restarts | They run at 16 MiB again, as well as at 32. A hole passes only if a node's log outgrew its hold and status shows it, as in 7 of 30 draws |
| TO4 | **Put back:** `test_purge.py` runs it on real processes |
| X31 | Two older tests of a hung log use records of 600 KiB. The case on real processes is back, in `test_hung_log.py` |
| V8 | Starts may fail for ten minutes, where the expected failure demanded that the first succeed. [T3](bugs/T3-an-outage-of-part-of-a-disk-passed-for-bad-sectors.md) says why that wait has no fix |
| `Pacing.*` | One test keeps its larger memtables |
| UL8's expected failure | It stopped too early to show the bug, which is [fixed](bugs/UL8-scans-in-a-surge-swell-write-nodes.md). A unit test holds one of the fix's two halves |

## The last changes for 0.5.0

Models that had written none of these read them, but for the last row, `Top.AFullDisk...`, and the tenfold scans of `Scan.AFewShardsTell...`. They call these weaker, and the rest as strict or changed with the behaviour:

- `JudgeOutage` no longer demands that a shard which lacks files be listed as stuck.
- `PurgeUnderFaults` accepts a failed purge without checking that the named nodes deserve it.
- No test spares a nameless client that closes with a reset, since it is now fenced.
- W15's expected failure passed over the library's errors. Its program now takes a new key after each, and checks the old one. No second reader has seen that.
- The checker counted a pause as at most half of a slot's 15 s. Now only `--remote-clients` does. No second reader has seen that.
- Only half of the writes of `Deadline.OfAWriteThatWaitsForANewOwner*` probe its hazard.

| Tests | Change |
|---|---|
| `Flow.AMergeKeepsToItsNodesPace`, `Top.AFullDiskLosesNothing*`, `GatewayOrder.ABarLasts*` | They wait 10, 1 and 1 ms more |
| `Watch.ALocalReadBehindIt*`, `LargeValues.ArePulledByABackup*`, `RestoreInto.AStandbyThatLosesThePlace*`, `ArchiveHistory.AChainThatGoesOn*`, `GatewayBars.ARestartDrops*`, `Leadership.RecordOfAnUnknownVersion*` | Their setups changed |
| `Deadline.OfAWriteThatWaitsForANewOwner*`, `Expiry.AKeyThatWasSeenExpiredStaysGone*` | They use longer spans, as short ones are now refused |
| `test_a_client_that_reads_its_replies_is_not_fenced[reset]` | Its client names itself as Jedis |
| `Promotion.AFollowerThatStartsLongAfter*` | It no longer promotes twice |
| `JudgeOutage` in `fleet_run.cc` | It expects no service from a shard whose files no running node has whole |
| `PurgeUnderFaults`, `PurgeAfterARemoval.*` and two of `Purge.*` | They allow or demand the failure of [FK1](bugs/FK1-a-purge-forgot-a-removed-node.md) |
| `Promotion.AStandbyWhoseOwnFenceWasOverruledCannotRelyOnItAgain`, `Purge.DoesNotWaitForABrokenArchive`, `ThirdOwner.*`, `LogEnd.ATrimmedRecordIsTakenBackOnlyIf*` | They demanded what a fix has changed, and are replaced |
| `SalvageBesideAHungDisk.APlainOneGoesOnWithoutThatMember` | It demanded what caused [NC1](bugs/NC1-a-plain-salvage-passed-over-a-member-that-was-up.md). Its successor demands a wait that names the member |

A last reader called these weaker too: `AStandbyThatLosesThePlace*` has a timed cut and no writes in the hole; `SalvageBesideAHungDisk.*` stops the hung node; and S4's test has 16 scans in place of 60, and never reads their replies.
X17's expected failure began to pass and is gone; `ReplacedHolders.AShardDoesNotServeWhile*` holds that fix.

### What became of those

| Test | Now |
|---|---|
| `JudgeOutage` | Every shard that it excuses must be listed as stuck again, within 8 s more. The first form allowed no such wait. It passed 6 draws, and we did not check that one of them needs the wait |
| `PurgeUnderFaults` | Each node that a failed purge names must have been removed, or have files in `set-aside/`. It passed 21 draws of its 24 seeds. It can't tell whether a removed node had emptied itself |
| `Deadline.OfAWriteThatWaitsForANewOwner*` | A short span is sent in every millisecond again, beside a long one. It passed 21 draws |
| S4's test | It reads each reply's head, and times the first scan that is served, so an early refusal no longer passes it. It still has 16 scans and not 60 |
| `AStandbyThatLosesThePlace*` | Unchanged. It does write in the hole, since the fixture's diary runs on. Its cut is still timed |
| One of `Pacing` | Unchanged, with its larger memtables |

A model that had written none of these read them:

| Change | Verdict |
|---|---|
| `PageJoining`'s address, 37166537 | As strict. The test makes no pass, so only a block whose number is a multiple of 64 is due, and an odd one never is |
| `PurgeUnderFaults` without `std::regex`, 37166537 | As strict. It finds the same names, and one that it missed would fail the second purge |
| The seeds' rule on `set-aside/` | Stricter than 977ebce7, and weaker than before it. Any order of a salvage excuses every node for the rest of the run, even if it was plain or failed. So only the scripted tests of X42 would notice that bug's return |
| `test_restore.py` expects `-READONLY` in another slot than the one that got `-LOADING` | As strict about that reply. It no longer shows that the first slot's old error ends at once, which a bar that lingers gives up |

## The last reading

A model that had written none of these changes read them, and ran the old forms where it gives a figure. The machine's load was about 100 on 32 cores.

| Test | Verdict |
|---|---|
| H15's, in `test_large_packets.py` | It had 90 s, where the expected failure had 40. **Now 40,** which passed 21 of 21 runs |
| `LoneNode.*` | It **now** asserts `degraded`, as the expected failure did. It passed 21 draws |
| JL6's | Its check that the refused transaction was not applied is **back** |
| `test_thousands_of_shards` | It **now** runs at 5 s and at 250 ms. Each passed 4 of 4, and the largest node took 123 MiB of 148 |
| `PurgeOfSomeShards.DoesNotCrawlOnAFullDisk` | As strict. Only its setup changed: it takes room away until the disk is full, which it still demands. It passed 30 draws, and failed 10 of 10 with the fix taken out |
| `Pacing.AHeavyStream...`, with larger memtables | The old test was wrong. It fails 6 of 20 draws, by 7 or 8 flushes where it demands 9. It is about the beat, and nothing promises a flush while memtables are full. The new one has the same bounds, and passed 40 draws |
| `AStandbyThatLosesThePlace*`, with its timed cut | The old test was wrong. It fails 2 of 20 draws. In the two that we read, some shards had followed one second further, and `promote` said so for their slots. The test demanded one instant, which [a standby does not promise](../docs/archive.md#keep-a-second-site). The cut gives it one, and every assertion stays |
| The seeds' rule on `set-aside/` | The rule from before 977ebce7 was wrong, since even a plain salvage [must set some files aside](bugs/X42-a-plain-salvage-sets-files-aside.md). Today's is still wider than it need be, and stays so. None of 540 runs used it, so it hides nothing that they meet |
| S4's, with its keys on the write node and the loop's time as its clock | As strict for those keys, with the same limit. It no longer meets keys that were handed off. For those the old form [rightly failed](bugs/S4-one-big-scan-gets-a-node-failed-over.md), and no test shows that |
| `AMinorityOfClocks.LosesNoKeyToTheMajority*`, with no first `confirm-time` | As strict. The failure that it expected there was [RC4's hang](bugs/RC2-RC4-steps-back-that-raised-no-doubt.md). The step is still unconfirmed when the three restart, and all that it demands of the key is unchanged |
| `OffersNoSecondThatMixesTheTwoTimes`, and SA3's expected failure | The first became SA4's expected failure when its fix was undone, with the same check. SA3's first case now passes, and is an ordinary test; an older archive still shows the bug |
| W15's expected failure | Stricter: an error can no longer hide a double count, a lost write fails it, and so does an error once the bug is gone |
| The checker's pause | Stricter for local clients, and unchanged for remote ones |
| `Top.AFullDisk...` | As strict. It still demands exactly one notice of room |
| `Scan.AFewShardsTell...` | As strict: the same shares, of ten times as many scans |

These stay weaker than they once were: the seeds' rule above, S4's 16 scans in place of 60, the average of 10 peers, and go-redis's error after its timeout.
