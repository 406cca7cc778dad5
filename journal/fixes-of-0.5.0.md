# What the fixes after 0.4.0 cost, and what is still unchecked

Area: testing. Kind: check. State: of its time.

## Speed

The two commits ran alternately on an idle guest with 32 cores of an AMD EPYC. In the first run of 0.4.0 the host was busy.

```sh
benchmarks/compare.py --dir scratch --up='--write 3 --merge 1 --backup 2' --no-read-back --runs 1 --scale 0.1 --seconds 8 --cases rollout expiring --stores tercet --gateway
```

| Thousand writes per core-second | 72d5279e | 5fe1ea4c |
|---|---|---|
| The rollout mix | 152, 193, 191 | 170, 199, 162 |
| Writes with an expiry | 201, 276, 229 | 222, 248, 225 |

The medians are 11% and 2% lower, and both lie within the old range. Runs this short would not show a loss of a tenth. Each bug's page has its cost in availability.

Later commits ran the rollout mix alone, in the same way:

| Commit | Thousand writes per core-second | 72d5279e beside it | b01d0733 beside it |
|---|---|---|---|
| 7fc74754 | 160, 175, 169 | | 182, 191, 193 |
| 9d897fb4 | 175, 175, 179, 168 | 191, 191, 188, 206 | |
| ca6f3b71 | 150, 163, 165 | 188, 177, 181 | |
| 4fc81247 | 169, 160, 164 | 176, 172, 188 | |

So all the fixes together cost 7 to 10% of the writes for each core. Writes with an expiry cost more: at 4fc81247 they ran at 180, 189 and 209, against 225, 256 and 262, which is 26% fewer. Backups spent twice the time on each, and write nodes a quarter more.
The disks write 2.7 bytes for each of the user's and not 1.8, and the largest process takes 410 MiB and not 3,250. That points to the smaller default of `memtable_bytes`, which we did not time alone.
The p99 of writes went from between 25 and 28 ms to between 28 and 29.

## Availability

The two programs ran alternately, three times each, on 14 cores of one machine. Tests and builds ran on its other cores, and on the same disk.

```sh
benchmarks/failover.py --rate 100k --gateway --trials 2 --warmup 4 --settle 2 --hold 2.5 --server-cores 0-9 --load-cores 10-12 --probe-cores 13 \
  --events write-killed write-frozen write-cut backup-killed control-killed
```

| The longest pause of writes in each run, in ms | 72d5279e | e9595874 |
|---|---|---|
| Owner killed | 133, 224, 160 | 153, 189, 150 |
| Owner frozen | 717, 725, 713 | 723, 716, 688 |
| Owner cut off | 823, 739, 701 | 750, 736, 695 |
| Standby killed | 41, 59, 54 | 58, 60, 42 |
| Standby frozen | 80, 67, 65 | 63, 73, 37 |
| Standby cut off | 186, 65, 80 | 80, 70, 75 |
| Backup killed | 100, 26, 56 | 62, 31, 34 |
| Controller killed | 84, 27, 47 | 57, 35, 30 |

Every answer was right, and these single faults cost no more than before. What the fixes cost lies in cases that this does not run, where 0.4.0 guessed and 0.5.0 waits or refuses:

- After a power cut, a shard waits for an absent member of its log, or for a salvage. It used to go on after 45 s.
- A sender that loses a connection with replies unread is fenced for ten seconds, and a watch or `MULTI` that was cut off costs one later refusal.
- What depends on the time is refused while that is in doubt, until the clocks agree or an operator confirms them. Near absolute deadlines need half of the machines.

## Testing

| Code | Testers, all models | Finds |
|---|---|---|
| 0.4.0 | 3 | 32 |
| The first fixes | 4 | 30, a third of them caused by a fix |
| b01d0733 | 3 | 31. Four records with 5.1 million requests broke no rule; a fifth, on an overloaded machine, broke two of recovery |
| The fixes after b01d0733 | 6 | 30, 13 of them caused by a fix |
| 7fc74754 | 3 | 28. Six records had 6.9 million requests, and one showed JC10 |
| The fixes after 7fc74754 | 6 | 22, 15 of them caused by a fix. Two records with 3.4 million requests broke no rule |
| a999a71e | 3 | 6. Four records with 5.4 million requests broke no rule |
| The fixes after a999a71e | 1 | 2, both in `confirm-time` |
| bcb0746b | 3 | 14, three of them caused by a fix. Ten records with 8.4 million requests showed no loss and no wrong answer |
| The fixes after bcb0746b | 4 | 26 |
| The fixes of those 26 | 2 | 6, five of them caused by a fix |

So a fix that nobody else has tried should not be trusted. Nobody but its author has tried the undoing of SA4's fix, the fix of SL7, or that of H14 at a full backup.

## The last checks

Models that had written none of the code checked records against the five promises, with a checker that is not the product's.

| Code | Runs | Requests | Faults | Broken promises |
|---|---|---|---|---|
| 4fc81247 | 12 | 7,263,763 | 224 | None of the five. One run showed [ZC1](bugs/ZC1-a-direct-write-passed-one-refused-for-the-time.md), a wrong order of a direct client's writes |
| 89c57cd3 | 7 | 5,384,150 | 248 | None |
| e9595874, which has the last fix | 9 | 7,875,779 | 167 | None |

The faults were kills, pauses, cuts, lost replies, power cuts, full and failing disks, old images, losses of etcd, steps of clocks, and changes of nodes, controllers and gateways.
The checker caught 19 of 20 planted falsifications in the first check, and a stronger form of the last one. It caught all 21 in the second.
The third did not repeat that test. It also sent 119,446 direct writes behind a `-CLUSTERDOWN`, and none passed, where 5,384 did before ZC1's fix.
With 256 shards in three zones, one backup still lagged 120 s after the faults, which is [XC1](bugs/XC1-quick-hand-offs-outran-a-backup.md). In all three checks, direct writes passed ones that had got `-OVERLOADED`, which only a gateway promises to prevent.
These records had no TLS, users, stock libraries, restores, standbys, `confirm-time`, accepted losses, high rates, or more than 256 shards, and ran on one machine.

Another model upgraded clusters of 72d5279e to 4fc81247, by the changelog and the runbook:

| What | Result |
|---|---|
| Data, after `kill -9` | 6,739 of 6,739 rows, with versions, deadlines, deletions and large values. Through 0.3.0 and 0.4.0, 9,982 of 9,982 |
| Archives in a folder and in S3, snapshots and exports | Both verified. Six exports, four restores and four imports had no difference |
| Three rolling upgrades under load, with gateways, an archive, a standby, a way back and a switch of sites | 67,654 of 67,654 acknowledged keys, through 12 kills while releases were mixed. Clients saw only aborted watches, and `-READONLY` in the switch |
| The longest request while rolling, on three busy cores | 0.97, 3.89 and 1.07 s. A run that was dropped for an error of the harness had one of 7.5 s, which was not explained |

It found [ZU1](bugs/ZU1-an-early-upgrade-succeeded-and-raised-nothing.md) and [ZU2](bugs/ZU2-the-upgrade-steps-left-the-follower-out.md). It did not cover packages, direct clients, over 32 shards, more than tens of MiB, or partitions while releases are mixed.

## Leads

Those [on time](leads-on-time.md) and [on the archive](leads-on-the-archive.md) have been tried. These were seen, and have no fix and no expected failure:

- A restart of the nodes of 16,384 shards failed once on an overloaded machine, with 15 of 64 sampled shards taking no write. On that machine 0.4.0 did not even start. On a quiet one it passed, at 7fc74754.
- `BusyHeir.*` still fails on rare draws, as the heir is [slow](bugs/BH1-a-busy-heir-was-made-to-start-again.md). With H14's early merges forced on, seed 467 stayed overloaded.
- One draw of `GatewayFaultRun` 43 got an early `-UNCERTAIN` at a removal, and [was never traced](tests-that-fail-now-and-then.md).
- Each seen once: a surge of 1,500 deep pipelines collapsed with no fault, two large writes lost their receipts within 25 s, and status never became healthy in an upgrade of a thousand shards.

These come from reading, and each page says more:

- The spare file for marks can be outgrown while a disk is full (LD3).
- Two overlapping steps back can mix an archived second (SA4), and a drill still waits in SA6's cases.
- `--follow` fills a demoted cluster that has lost all its shards (XO3). Before version 4, an emptied shard of a closed site reads as empty (SA7).
- A gateway that [stutters as it wakes](tests-that-fail-now-and-then.md#a-signal-that-had-yet-to-stop-its-process) can run the write of a client that has gone.
