# The check of 0.2.0's promises

Area: testing. Kind: check. State: of its time.

A model that had no hand in the product's code made this check, with a recording client and a checker that share none of it. **No run showed a loss or a wrong
answer.** It found [one outage that a loosened test had hidden](#a-flooded-link-went-unnoticed), which is fixed, and [some flaws that are open](#open).
The method is that of [the check of 0.1.0](final-check.md), and its list of promises still holds. This entry has what is new.

## What is newly promised

| Page | Promise | Checked by |
|---|---|---|
| commands | A version outlasts `DEL`, counters and conditional `SET`s. Only `SET` with no condition and `MSET` clear it | The ledgers' model. A quarter more of their writes are `IFNEWER` or `DELIFNEWER`, with versions that lose, tie, or lie far ahead |
| promises | Conditions are judged at the instant of the write, now against batches that have not committed | Pipelines in the ledgers. Many writers also raise eight versions: no late one wins, no new one loses, and a refusal must stay true after a crash |
| time | A deleted key remembers its version for `keep_versions_for`, on every copy | With 10 s: never forgotten early, and never remembered again |
| commands | A walk with `SCAN` misses no key, through moves, failovers and restarts | A client walks all the time, with pauses between nodes. About half of its walks met a moved shard |
| scans | A scan cut at the commit position is a snapshot, with the directory of tags full or not | The ledgers, whose tags are born during the run |
| top | A range that was found dead hides no key | A queue with up to 10,500 deleted keys, some of which come back. Its scans do not overlap its writes |
| commands | Values of up to 16 MiB | One writer, under every fault |
| promises | The loss of a zone loses nothing and stops no shard | A zone is cut off, frozen, loses power, and returns on empty disks |
| promises | Data of 0.1.0 opens whole | One record spans the upgrade, judged by the old rule for versions before it. Once after a stop as in the runbook, once after a power cut |
| runbook | `salvage` and `--dry-run` give up no write; `--accept-loss` frees the rest | With more lost than the copies cover |
| sick-nodes | A slow machine is named and relieved | [Timed](#slow-machines) |

880 violations of 22 kinds were planted in a clean record, and the checker caught all. The walks, the queue, the large values and the forgetting of versions got no planted ones,
and the program was not sabotaged this time.

## Runs

All ran on 13 virtual machines with AMD EPYC processors: 12 of two cores, and one of four for the clients.

- **Spread:** one cluster in three zones, each with etcd and a controller, a write node, a merge node and a backup. `tercet probe` and the rollout mix ran beside the record. The first run had small budgets
  and 10,000 writes/s. The second had the defaults, and `--mix history` at 2,000 writes/s. These power cuts keep direct writes, so they don't test the log's syncs.
- **Emulated:** each machine ran a whole cluster of its own for five minutes, on stand-in machines whose disks have a write cache that a power cut drops. Two new layouts have tops of many runs, and
  versions that are forgotten after 10 s. Two of each 13 runs had zones.

| | Spread | Spread | Emulated | Emulated | Emulated |
|---|---|---|---|---|---|
| Commit | 0674ba5 | 699104d | 6fdb1b6 | 3ff172a | 6bc75c6 |
| Runs | 1 | 1 | 13 | 13 | 13 |
| Power cuts of one or two machines; of a zone | 4; 1 | 2; 1 | over 36 | over 30 | over 32 |
| Power cuts of all | 3 | 3 | 103 | 92 | 100 |
| Partitions | 6 | 4 | over 74 | over 73 | over 67 |
| Freezes | 2 | 2 | over 17 | over 14 | over 18 |
| Slow or stalled disks | 1 | 1 | 83 | 72 | 75 |
| Slow or lossy links | 1 | 1 | 7 | 6 | 6 |
| Disks wiped or put back | 2 | 4 | over 85 | over 81 | over 88 |
| Files or ends of logs damaged | | | 53 | 46 | 51 |
| etcd emptied or put back | | | 31 | 24 | 27 |
| Writes acknowledged | 705,226 | 421,142 | 1,232,944 | 1,107,837 | 1,160,051 |
| Writes of unknown outcome | 5,726 | 4,525 | 68,584 | 56,211 | 61,287 |
| Reads answered | 888,881 | 544,753 | 1,666,362 | 1,461,133 | 1,561,167 |
| Scans across shards among them | 45,928 | 27,499 | 89,357 | 79,223 | 82,263 |
| Walks | 87 | 57 | 1,470 | 1,416 | 1,498 |
| Scans behind deletions | | 4,348 | 35,835 | 34,223 | 36,418 |
| Large values acknowledged | 276 | 174 | 2,688 | 2,320 | 2,414 |
| Oldest `READONLY LOCAL` answer, ms | 1,676 | 1,665 | 1,724 | 1,766 | 1,658 |
| **Losses and wrong answers** | **0** | **0** | **0** | **0** | **0** |
| Runs that failed otherwise | 0 | 0 | 1 | 0 | 0 |

"Over" leaves out what was part of another fault. `tercet check` and the bench found no wrong answer either. The product's counters show that the new paths were reached. In the round
on 3ff172a, 81 tops were used again after a restart, 6,727 epochs began without etcd, 1,060 look-ups were overtaken by a write, and 3,435 commits waited for a scan.

The run that failed was the check's own mistake. Its new layout damaged a merge node's files but left `scrub_every` at a day, and then wiped the only backup. Both copies were gone, and the shards said so
and answered nothing wrongly. The layout now scrubs every 10 s, like the others.

## Slow machines

The spread cluster ran the rollout mix at 15,000 writes/s with the defaults. A write node then sends 25 Mbit/s, and a calm p99 is 13 to 25 ms. The links have no fixed speed, so "a tenth" is taken
as 10 Mbit/s, a tenth of a link with fourfold room, and as 3 Mbit/s. Each figure is one trial, in seconds from the fault.

| Fault | Commit | Named | Owns no shard | p99 is calm | Worst second's p99 |
|---|---|---|---|---|---|
| A write node has 80 ms of delay | dbdcfb5 | 4.1 | 4.7 | 6 | 483 ms |
| | 6bc75c6 | 3.9 | 4.4 | 7 | 496 ms |
| A backup has it | dbdcfb5 | 3.9 | | | 59 ms |
| A merge node has it | dbdcfb5 | 4.1 | | | 48 ms |
| A write node has 3 Mbit/s | dbdcfb5 | 3.7 | 1.1 | 3 | 1.9 s |
| A write node has 10 Mbit/s | dbdcfb5 | 10.2 | 1.2, but it got shards back at 6 and at 13 | 18 | 3.2 s |
| | 6bc75c6 | 3.5 | 1.7 | 4 | 3.0 s |
| | 6bc75c6 | 3.6 | 1.1 | 5 | 2.2 s |
| A backup has 10 Mbit/s | dbdcfb5 | 4.1 | | | 68 ms |
| | 6bc75c6 | 4.3 | | | 79 ms |

## Findings

### A flooded link went unnoticed

`Ward.ANodeWithAThinLink…` began to fail, and 5ceea58 dropped its bound of 6 s. The simulator had not changed meanwhile. The loosened test failed again on 0674ba5, so its scene was run with 30 seeds on 6fdb1b6.
**In 11 the node was neither named nor relieved within 40 s.** A quarter of all writes got no acknowledgement, and status listed no trouble. The test's one seed had been lucky.
The node's reports waited in the flooded queue, so it was never examined.

7499971 has its neighbours ping it, and the test has its bound back, with eight seeds. On 699104d all of 60 seeds were relieved within 5.6 s. 57 were named within 5 s; the other three, relieved
early, after 8 to 13 s. The flapping at 10 Mbit/s did not recur in two trials, though the fix was not aimed at it.

### Open

- **A backup with a thin link costs sound write nodes their shards.** On dbdcfb5 one lost all 21 for 7 s. On 6bc75c6 the shares went from 22/21/21 to 31/21/12, back, and to 37/12/15 within 12 s, while the
  backup was up and down by turns. Clients saw only the p99 above.
- **A healed partition passes for a slow link.** The node is named `slow-link` for about 25 s and gets its shards back by steps. After a one-way partition another, sound write node was named `trailing-log`.
- **Cutting off a zone paused some shards for about 7 s** in the first spread run, where that zone held the leading controller. [zones.md](details/zones.md) has 4.3 s, on one machine.
- A version was remembered late in 67 reads, by up to 1.8 s. [time.md](details/time.md) allows that while an owner does not answer; "exactly" in the list of promises does not say so.

## Not covered

Rolling upgrades between later versions, an upgrade with more than about 100 MiB, wrong clocks, a return that sets files aside, the limit of 65,536 keys, renamed hosts, wrong addresses, TLS and RESP3 are left to the
project's own tests. So are walks that outlast `longest_walk`, and a slow CPU. No run had more than 64 shards, 15,000 writes/s or a gigabyte of live data. The ghost in status of the last check was not looked for.

## Tests that were changed beside the product

Every line that was removed from `tests/` between cff0c24 and 699104d was read, and the later changes to tests that are new in this release.

| Change | As strict as before? |
|---|---|
| `Ward.ANodeWithAThinLink…` lost its bound | **No, and it hid a bug.** `ThinLink.*` is stricter than the first form. |
| The simulator's `zone-loss` also killed the controllers | **No.** The shard of seed 42 is right to refuse, but no seed then had a leader that outlives a destroyed zone. 3ff172a restores the fault and salvages that one case; the checker still allows no loss. Both failing seeds and 800 with zone faults pass. |
| `AWriteThatAScanHoldsStopsNoOtherSlot` became `AWriteInACutIsShownToNobody…` | Stricter on what readers see. Other slots of the shard now wait, by design, but nothing held that other shards don't. `OwnerOfTwo.*` now does. It passes without the pacer's shortcut too. |
| The fault run demands no reads from backups if all are draining | Weaker on progress. The cause is an etcd that went back and took up a refused drain, but the excuse is not limited to such runs. Left. |
| `AWriteDoesNotSlipBetweenALookupAndItsResult` became `Decision.OneThatWaitsForALookupSees…` | Yes. Either order is linearizable, and the new ones demand the exact result, also before a commit. |
| `EveryOtherChangeClearsTheVersion`, `ScanStepsOverAShardThatLeaves…`, the checker's model, and the `add_role` of `HotTagsAreOnly…` | They asserted what was changed on purpose. The successors are as exact. `AgainstAMap` never forgets a version, as its map has no clock. |
| The scan tests, for the new messages; `AScanHoldsNoWritesWhileANewOneReplays`; five scans in `OneEndsThough…` | Yes. The second is stricter. The last needs a hold in only one scan of five, and all five must end. |
| `ATailOnOneMachineIsCopiedBeforeItIsShown`, `LogTest::Change`, `InDoubt.AReadThatWaits…` | Yes. The first newly demands that nothing is shown while the copy is cut off. |
| Salvages pass `accept_loss` | Yes, and `test_salvage.py` newly demands the refusal. `TheOneMemberThatIsLeft…` and the fault run still allow no loss. |
| `Codec.RefusesShortAndLongInput` became `RefusesACutInsideAField…` | Weaker, of necessity: protobuf can't see a cut between fields. Lengths and checksums around it must. The test of packed strings now tries one cut where it tried all. |
| `TombstonesCountAsTheData…` replaced; `ANodeHasRoomAgain…` after six merges, not five | The same in kind, for a new rule of merging. Both sides of the bound are still asserted. |
| `undecided_keys` is no longer asserted; `FaultRun`; `test_crash_while_a_node_drains`; `wait_settled`; `Backup::Listed` | Stricter. An undecided key now fails every check. |
| `AnyConditions.*`, `RandomHistory.*`, `LogScrub` | More cases. But half of the seeds of `ComeToRestAlso…` and `RightOnesPass` now have zones or forgetting, so fewer have the old form. |
| `Bounds.Connections` moved to `Web.*` | It tries half of the descriptors, and no longer the ceiling of 32,768. |
| `ANodeStaysWhileAProposal…`, `ASnapshotDoesNotOutliveItsEpoch`, `test_slow_links.py`, `test_rolling.py` and a `Leadership` test wait for an event or a moment | The same assertions. The first three no longer depend on a fixed time. |
| The alert for refused writes; the bench's tests; handshakes; fuzzers; fixtures | They follow new inputs, with the same or more assertions. |

## Repeating it

[patches/check-of-0.2.0.patch](patches/check-of-0.2.0.patch) adds `final-check/` to 6bc75c6, in place of the older patch. It needs root, loop devices, nftables, etcd and Debian's redis-py.

```sh
git apply journal/patches/check-of-0.2.0.patch && make
ZONES=3 python3 final-check/run.py "$PWD/build/release/tercet" split 300 1 /srv/results /srv/scratch
python3 final-check/teeth.py /srv/results
```

`real.sh` is one machine's part in a spread run. Its power cuts and partitions must come from outside.
