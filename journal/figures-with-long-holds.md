# The figures of 0.6.0, with long holds

Area: speed. Kind: figures. State: of its time. See [the final figures](final-figures.md).

The default path makes 1.6 to 1.7 times Valkey's writes for each core-second. Twice is missed. Only one hold of seven
kept a p99 of 25 ms for 36 s, and pipelined reads take twice as long as in [the earlier program](figures-of-0.6.0.md).

## Method

There were two benchmarks of three rounds, each on its own machine with 32 AMD EPYC vCPUs and one disk. Servers had 16.
The first timed e2117058 against c55ce9a6, from `make package`, and a plain build of 0.5.0. Those were built and trained
at the same time. The second timed the package of 19490950. The newest program made all the load. Every answer was
checked, and the keys were read back.

The driver, which `compare.py --best` has since replaced, loads 5 million keys, finds a rate with four probes of 2 s, and holds it for
36 s. With 256 shards a miss is followed by a hold at 0.8 of that rate. So it does not find the best rate for a long hold.
Valkey 9.1 ran for 7 s in a closed loop. Rates and "per core" are in thousands, and times in ms.

**The third round of e2117058 is spoilt:** its machine waited 1,065 core-seconds for its host. The old programs' rounds
waited 4, 22 and 41, and the others of e2117058 4 and 54. In the second benchmark no run waited more than 10.

## The rollout mix

Debt is the write nodes', in MiB. Merge debt was at most 4 MiB at either end of a hold.

| Program, shards | Round | Rate | Per core | Write p99 | First 14 s: per core; p99 | Seconds over 25 ms | p99 of `GET`; on a backup; `RANGE` | Debt |
|---|---|---|---|---|---|---|---|---|
| 19490950, 256, fixed rate | 1 | 650 | 162 | 24.3 | 174; 23.3 | 6 | 29; 40; 46 | 1,878 to 1,930 |
| | 2 | 650 | 194 | 41 | 207; 22.3 | 11 | 30; 40; 40 | 1,943 to 1,945 |
| | 3 | 650 | 203 | 42 | 209; 34.8 | 23 | 30; 40; 39 | 1,935 to 1,929 |
| e2117058, 256 | 1 | 867 | 189 | 48 | 183; 27.1 | 16 | 32; 44; 48 | 1,791 to 2,487 |
| | 1 | 694 | 183 | 41 | 174; 43 | 9 | 32; 43; 46 | 2,452 to 2,045 |
| | 2 | 886 | 200 | 57 | 200; 24.8 | 22 | 33; 44; 47 | 1,859 to 2,532 |
| | 2 | 709 | 193 | 49 | 203; 21.2 | 7 | 30; 42; 45 | 2,503 to 2,079 |
| | 3, spoilt | 76 | 32 | 65 | 31; 83 | 30 | 47; 48; 98 | 213 to 236 |
| | 3, spoilt | 60 | 31 | 21.5 | 31; 21.5 | 1 | 21; 29; 21 | 235 to 193 |
| c55ce9a6, 256 | 1 | 841 | 159 | 51 | 159; 24.1 | 14 | 18; 19; 37 | 1,742 to 2,395 |
| | 1 | 673 | 150 | 38 | 155; 21.8 | 5 | 14; 15; 32 | 2,395 to 1,976 |
| | 2 | 635 | 145 | 23.0 | 144; 24.1 | 1 | 14; 15; 30 | 1,320 to 1,816 |
| | 3 | 668 | 144 | 27.1 | 150; 22.5 | 6 | 15; 16; 32 | 1,551 to 1,918 |
| | 3 | 534 | 130 | 23.6 | 122; 23.6 | 0 | 13; 15; 27 | 1,918 to 1,571 |
| e2117058, 1,024 | 1 | 738 | 152 | 37 | 160; 25.3 | 29 | 35; 46; 52 | 1,567 to 2,144 |
| | 2 | 380 | 105 | 24.1 | 105; 25.9 | 4 | 28; 41; 41 | 1,025 to 1,147 |
| | 3, spoilt | 129 | 49 | 26.4 | 51; 26.4 | 4 | 24; 33; 31 | 535 to 414 |
| c55ce9a6, 1,024 | 1 | 680 | 129 | 26.1 | 132; 26.9 | 20 | 18; 19; 38 | 1,507 to 1,965 |
| | 2 | 176 | 58 | 21.2 | 59; 21.0 | 1 | 8; 10; 18 | 793 to 527 |
| | 3 | 257 | 78 | 25.1 | 82; 26.1 | 12 | 13; 13; 26 | 826 to 789 |
| 0.5.0, 1,024, for 14 s | 1 | 537 | 75 | 27.9 | | 7 | 15; 16; 34 | 886 to 1,028 |
| | 2 | 375 | 56 | 28.7 | | 10 | 14; 15; 31 | 689 to 778 |
| | 3 | 393 | 57 | 40 | | 12 | 21; 21; 61 | 697 to 796 |

One more benchmark held both programs at a fixed 600,000 a second, for four rounds on a noisy host. Neither kept 25 ms.

| Closed loops | Per core | Rate | Write p99 |
|---|---|---|---|
| 19490950, 256 | 195, 210, 223 | 1,005, 1,053, 1,082 | 29, 28, 27 |
| Valkey beside it | 101, 124, 119 | 1,021, 1,253, 1,192 | 244, 274, 238 |
| e2117058, 256 | 207, 217, 104 | 1,067, 1,090, 302 | 27, 26, 164 |
| c55ce9a6, 256 | 184, 182, 177 | 1,035, 987, 954 | 28, 30, 30 |
| e2117058, 1,024 | 163, 139, 110 | 908, 799, 515 | 32, 37, 58 |
| c55ce9a6, 1,024 | 156, 128, 131 | 837, 703, 708 | 35, 43, 39 |
| 0.5.0 | 120, 100, 104 | 768, 639, 670 | 37, 46, 43 |
| Valkey beside those | 115, 118, 116 | 1,168, 1,177, 1,168 | 240, 254, 205 |

The long tail may have grown. From 635,000 to 709,000 a second the new programs had 24, 41, 41, 42 and 49 ms, and the old
one 23, 27 and 38. [The cause](slow-seconds.md) was traced later. With 1,024 shards the new program was not below 0.5.0's rate in its two good
rounds, but the search is too ill-conditioned to settle that.

## Where the time goes

These are µs for a write. The roofline of 3.7 is reasoned, for 600,000 a second, and is not divided by role.

| Role | c55ce9a6, 635,000 to 673,000 a second | 19490950, 650,000 | Limit |
|---|---|---|---|
| Write nodes | 3.07, 3.18, 3.24 | 3.11, 2.60, 2.53 | [1.9](write-latency-floor.md#the-cost-of-a-write-on-the-write-nodes) |
| Gateway | 1.77, 1.85, 1.86 | 1.39, 1.12, 1.02 | [0.6](gateway-runs.md#what-is-left) |
| Backups | 1.23, 1.28, 1.28 | 1.18, 1.00, 0.97 | |
| Merge node | 0.54, 0.53, 0.52 | 0.43, 0.37, 0.35 | |
| All | 6.7, 6.9, 7.0 | 6.2, 5.2, 4.9 | 3.7 |

## The targets

| Load | Target | Tercet | Valkey | Verdict |
|---|---|---|---|---|
| Rollout mix, per core | 2 times, within 25 ms | 162, 194, 203 | 101, 124, 119 | Missed: 1.6, 1.6, 1.7 |
| 1,024 shards | 1.6 times | 152 at 37 ms; 105 at 24 | 115, 118 | Missed: 0.9 within the limit |
| 4,096 shards, one run of 3 or 4 s | 1.3 times | 107 at 697,000 a second and 42 ms; 59 at 200,000 and 23 | 101 | Missed: 0.6 within the limit |
| 2 million a second on 16 cores | Ten minutes within 25 ms | One run of 8 s on 8 write nodes: 168 per core, 50 ms, debt from 0 to 4.6 GiB | | Missed |
| `history`, per core | 1.5 times | 102, 113, 101 for 20 s | 74, 42, 56 for 5 s | Not shown: 1.4, 2.7, 1.8 |
| `five-reads`, per core | 1.2 times | 48, 53, 53 | 52, 69, 66 | Missed: 0.9, 0.8, 0.8 |
| Cold `GET`, µs | 5 | 8.6, 7.0, 8.5 | 2.3, 1.8, 1.8 | Missed |
| `MGET` of six, µs | 12 | 22, 20, 23 | 7.6, 5.6, 5.3 | Missed |
| A meter's `PREFIX`, µs | 50 | 83, 67, 80 | 54, 40, 45 | Missed |
| 6,000 unpipelined connections, µs | 0.9 times | 57, 51, 54 | 39, 33, 50 | Missed: 0.68, 0.65, 0.92 |
| A write at 30% of the rate, e2117058 | 1.5 times its cost | 1.9, 2.0, and 2.8 when spoilt | | Missed; c55ce9a6 had 1.8, 2.0, 1.9 |

- **`history`.** With its usual 384 connections of depth 300, Valkey made 9 per core for 28 s, at a p99 of 5 s. With 96 of
  depth 100 it made the figures above. So depth explains much of the earlier elevenfold, and Valkey's best is not known.
  Tercet began at over 500,000 a second and fell to about 200,000, at a p99 of 129 to 166 ms. [That is the disk](slow-seconds.md#the-trace).
- **Cold reads** ran for 2 s each, with `cache_bytes=256MiB`. The backups served none, yet took up to 2.8, 5.2 and 15 µs of
  those costs, so merging had probably not ended. Valkey reads from memory, with `MGET` for `PREFIX`.
