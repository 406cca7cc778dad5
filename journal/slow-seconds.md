# Where the slow seconds of a long hold come from

Area: speed. Kind: decision. State: current.

## The problem

[One hold of seven](figures-with-long-holds.md) kept a p99 of 25 ms for 36 s. Most had stretches of 12 to 17 s at 40 to
70 ms. The `history` mix fell from 500,000 writes a second to 200,000. And pipelined reads took longer than writes.

**The stretches come from the benchmark's machine, and they remain.** What was ours is that calm seconds had no slack.

## The trace

[A patch](patches/write-path-trace.patch) notes each write and sync of a file, each flush, commit, long turn and worker's
job. Its driver prints them for each second, beside the clients' p99, the device's counters, page faults and stolen time.
It ran in five benchmarks, each on its own guest with 32 vCPUs and one disk. Builds were plain, and the cluster was that
of `compare.py --best`. Stretches showed on all five.

| Seconds | Write p99, ms | Stolen, cores | Log write; sync: p50 and p99, ms | Device; other files; discards, MB/s | Owners' loops |
|---|---|---|---|---|---|
| Guest 1 at 650,000 a second, calm | 22 to 25 | 0.02 | 0.3, 2; 0.4, 2 | 322; 118; 1 | 60% |
| 8 s later | 50 to 55 | 8.2 | 0.6, 4; 1.0, 5 | 314; 112; 1 | 68% |
| The same guest, with all data in memory | 42 to 418 | 9.6 | 0.1, 3; 0, 0 | 0; 57; 0 | 72% |
| Guest 2 at 850,000, calm | 21 | 0.01 | 0.4, 2; 0.5, 2 | 347; 104; 3 | 64% |
| 18 s earlier | 40 | 0.01 | 1.7, 6; 0.6, 9 | 366; 101; 2 | 61% |
| Guest 5 at 750,000 | 49 | 0.01 | 1.7, 8; 1.0, 13 | 293; 80; 0 | 62% |
| Guest 4, `history`, at 648,000 | 44 | 0 | 1.2, 5; 0.8, 4 | 1,387; 253; 3 | 81% |
| 12 s later, at 211,000 | 122 to 133 | 0 | 15.5, 46; 8.2, 40 | 466; 79; 10 | 31% |

There are two causes.

1. **The hypervisor withholds cores,** for 5 to 40 s at a time. On three guests the p99 followed that second by second:
   about 27 ms at 0.8 cores, 35 at 3.5 and 50 at 7. It did so with no disk too. A plain load of 16 processes saw nothing
   stolen in the 52 s that it ran between holds, on two guests, so we can't rule out that our load draws it.
2. **The disk slows down,** for 6 to 30 s in every 30 to 60. The same bytes then take several times as long, with no more
   discards, faults, hand-offs or merges than in calm seconds. `history` shows the limit: the device takes 430 to 470 MB/s
   for half a minute, and the loops idle. [`dd` alone](hand-off-pace.md#what-is-left-is-the-guests-disk) found that rate.
   We infer that the host is writing its cache back. The rollout mix needs 300 to 370 MB/s of it, two thirds for the
   three logs, so every sync then queues. Three plain writers at 375 MB/s met no such stretch in their 45 s.

So **`history` is at this disk's limit:** 2,200 bytes a write at 460 MB/s is 210,000 a second.

Our suspects were wrong. Hand-offs and merges were level throughout, as their pacers intend. The log's files were being
reused in slow seconds and calm ones alike. Page faults spoil only the first second after a load, with turns of 30 ms.
Beats do stretch, to 10 or 12 ms, but only behind slow commits.

## Where the time goes

These are ms in calm seconds at 750,000 a second, as medians. The limit has one sync and no waiting for company.

| Part | Before | After | Limit | What stands between |
|---|---|---|---|---|
| Waiting for a round and a beat, and the way back | 10.6 | 9.3 | 2.5 | Beats of 8 ms, which halve the syncs. Replies keep their order |
| The log's write and sync, as the loop sees it | 1.8 | 1.6 | 0.8 | The loop is busy or rests when it ends |
| The rest of a commit | 4.8 | 3.7 | 2 | Packing and applying 2,000 writes, and waiting for the partners' records |
| A write, p50; p99 | 17.2; 26.6 | 14.6; 22.4 | | |

A commit sat through three or four rests of 1 ms. And a gateway's round ended about at the beat, so its last writes, and
those that needed a lookup, missed the flush. Every later reply of their connections waited for them.

## Options

The rules were switched every second in shuffled order, so all met the same noise. Cells are medians of 13 to 16 seconds
at 750,000 a second, slow ones included. CPU is µs a write without the merge node, and its noise is about 0.1.

| Guest | Rest after a turn | A round's lead, in its costs | Reads wait for | CPU | Write p50; p99 | `GET` p99: owner; backup | `RANGE` p99 |
|---|---|---|---|---|---|---|---|
| 4 | 1 ms | 1.5 | The log's frames | 4.74 | 16.3; 24.1 | 28; 39 | 36 |
| 4 | 1 ms | 1.5 | One beat | 4.98 | 16.0; 24.6 | 24; 25 | 26 |
| 4 | 0.2 ms an event | 1.5 | The log's frames | 5.01 | 14.1; 21.2 | 24; 38 | 30 |
| 4 | 0.2 ms an event | 1.5 | One beat | 5.21 | 14.2; 21.4 | 20; 20 | 21 |
| 4 | 0.2 ms an event | 1.5 | Nothing | 5.40 | 14.6; 21.5 | 12; 15 | 21 |
| 4 | 0.2 ms an event | 1.5, and 0.7 ms | One beat | 5.34 | 13.0; 19.7 | 18; 18 | 20 |
| 5 | 1 ms | 1.5 | The log's frames | 5.35 | 17.2; 26.6 | 30; 40 | 40 |
| 5 | 1 ms | 1.5 | One beat | 5.39 | 16.9; 25.1 | 24; 25 | 30 |
| 5 | 1 ms | 3 | One beat | 5.49 | 17.3; 28.7 | 21; 22 | 26 |
| 5 | **0.4 ms an event** | **3** | **One beat** | 5.39 | 14.6; 22.4 | 19; 20 | 24 |
| 5 | 0.2 ms an event | 3 | One beat | 5.66 | 13.7; 24.8 | 18; 19 | 23 |
| 5 | The same, at a beat of 12 ms | 3 | One beat | 5.37 | 17.0; 25.1 | 16; 20 | 23 |

- **A rest follows the events of the last turn,** up to 1 ms. Among a few busy links it shrinks, and among many thin ones
  it stays whole. With 6,000 unpipelined connections the turns a second did not change. A fixed 0.25 ms gained as much
  here, but would cost [wide clusters](wide-clusters.md) what rests save them.
- **A costly round begins earlier.** By itself that helps only reads. With short rests it takes a further millisecond off
  writes. A thin round is unchanged.
- **Reads wait for one beat,** at 1 to 5% of the CPU. Not waiting costs 4% more. With 14 nodes at 900,000 a second the
  price was 6%, so clusters of 16 nodes or more still [wait for the frames](reads-ride-along.md). On the fleet a write's
  p99 is 150 ms or more, beside which 16 matter little. The number 16 was not tuned.

| Not kept | Outcome |
|---|---|
| Write-back in pieces of 256 KiB; at the idle I/O priority; with rests between pieces | No gain showed, but that guest lost 440 core-seconds, so this is open |
| Flushing 0.7 to 1.5 ms after the beat | Nothing with whole rests. With short ones, about what the lead gains |
| No waiting for company in the log; replies that don't wait for their round | Within the noise |
| A beat of 4 ms | No lower p99 at 850,000 a second, where owners skip beats anyway |
| Whole rests on backups alone | 1% less CPU, and 2 ms more for their reads |

## Whole holds

These ran in turns on a sixth guest, from plain builds of fa223180 and of that with these changes:
`compare.py --best --rate 650k --scale 0.2 --seconds 36`. Rates are in thousands.

| Program | Core-seconds stolen | Per core | Write p99 | Seconds over 25 ms | `GET` p99: owner; backup | `RANGE` p99 | Valkey, per core |
|---|---|---|---|---|---|---|---|
| Before | 386 | 139 | 195 | 36 | 118; 91 | 299 | |
| After | 254 | 131 | 42 | 36 | 29; 27 | 46 | 85 |
| Before | 131 | 145 | 80 | 36 | 36; 42 | 48 | |
| After | 0.3 | 169 | 21.5 | 2 | 18; 18 | 23 | 102 |
| Before | 0.3 | 187 | 23.3 | 3 | 28; 41 | 39 | |
| After | 0.4 | 159 | 21.2 | 4 | 19; 19 | 26 | 99 |

**At one rate the changes cost CPU:** 10 and 15% in the calm runs. The merge node, whose work is the same, also took 5 and
12% more there, so we take the price to be about 5%, as in the switched runs.

## What is left

- A hold that meets either cause still misses 25 ms. `compare.py` now prints the stolen time and the slow seconds.
- Fewer bytes on the disk would raise `history`, and shorten the second kind of stretch. So would a disk for each node.
- The slack should allow a higher rate, at which a write costs less. [Later holds](final-figures.md#do-the-short-rests-pay) showed no net gain.
- Single turns of 12 ms, a few times a minute, were not traced.

## Tried by a model that did not write it

Two clusters of real processes took turns, three times each, on a very busy machine. So these are hints, and none shows a change.

| | Before | After |
|---|---|---|
| CPU of the idle cluster, in ms a second | 44, 48, 50 | 48, 48, 53 |
| A lone `SET`'s median, in ms | 0.12, 0.11, 0.13 | 0.12, 0.14, 0.14 |
| A lone `GET`'s | 0.04, 0.04, 0.08 | 0.04, 0.04, 0.08 |
| A lone `SET`'s beside 100,000 writes a second | 4.3, 4.0, 4.0 | 4.4, 4.1, 4.0 |
| A lone `GET`'s there | 1.04, 0.08, 0.04 | 1.02, 0.04, 0.05 |
| CPU of that run, in s | 6.4, 7.1, 7.7 | 6.2, 7.3, 8.1 |

`tests/posix/round_test.cc` now holds how early a round begins. Each of its tests fails if its constant is changed.
