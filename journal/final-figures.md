# The final figures of 0.6.0

Area: speed. Kind: figures. State: current.

The default path makes 1.6 to 1.9 times Valkey's writes for each core-second, so twice is missed. **One hold of six kept a
p99 of 25 ms for 36 s:** 180,000 for each core-second at 650,000 a second, which is 1.7 times Valkey in that round.

## Method

One machine with 32 AMD EPYC vCPUs and one disk ran three rounds, each in the order of the commands below. `NEW` is the
program of `make package` at c6ebffe4. The older ones are plain builds, as their packages were. Every answer was checked,
and all keys were read back.

```sh
compare="benchmarks/compare.py --dir /srv/scratch --scale 0.2"
$compare --tercet OLD --bench NEW --best --rate 350k --seconds 36 --stores tercet    # 0.5.0, 128f9466
$compare --tercet FIRST --bench NEW --stores tercet --cases rollout --runs 1 --seconds 16 \
  --bench-flags=--peer=tercet-0.1                                                    # 672f99c
$compare --tercet NEW --best --rate 750k --seconds 36                                # Valkey, and then Tercet
$compare --tercet NEW --best --rate 650k --seconds 36 --stores tercet
```

The rates were chosen beforehand, and not searched for. That of 0.5.0 is just under those at which it
[missed 25 ms](figures-with-long-holds.md#the-rollout-mix). It made 100,000 to 120,000 for each core-second in a closed loop
then. The first version has no gateway, and ran on four write nodes, two merge nodes and four backups.

## Every run

Rates and "per core" are in thousands, and times in ms. "Usual" is the median of the seconds' write p99s, and "slow" counts
those over 25. "Stolen" is the core-seconds that the hypervisor withheld. For closed loops it includes the setting up.

| Program | Round | Rate | Per core | Write p99 | Usual | Slow | Stolen | p99 of `GET`; on a backup; `RANGE` | Debt's growth, MiB |
|---|---|---|---|---|---|---|---|---|---|
| c6ebffe4 at 750 | 1 | 745 | 147 | 672 | 26.4 | 19 | 204 | 1,245; 451; 1,671 | 445 |
| | 2 | 749 | 171 | 35.3 | 22.0 | 4 | 0.6 | 20; 20; 27 | 444 |
| | 3 | 750 | 197 | 65.5 | 20.2 | 6 | 0.2 | 18; 19; 26 | 424 |
| c6ebffe4 at 650 | 1 | 650 | 174 | 40.4 | 21.1 | 9 | 0.4 | 19; 19; 24 | 243 |
| | 2 | 650 | 166 | 72.7 | 20.2 | 10 | 2.9 | 18; 19; 26 | 242 |
| | 3 | 650 | 180 | 21.5 | 20.5 | 1 | 0.2 | 18; 19; 25 | 260 |
| Valkey, closed, 18 s | 1 | 899 | 90 | 606 | | | 18 | 87; 81 | |
| | 2 | 1,032 | 103 | 549 | | | 0 | 89; 79 | |
| | 3 | 1,032 | 105 | 573 | | | 3 | 84; 73 | |
| 0.5.0 at 350, 1,024 shards | 1 | 354 | 63 | Unbounded | 610 | 35 | 733 | 14,418; 12,059; unbounded | |
| | 2 | 350 | 52 | 82.9 | 34.3 | 24 | 49 | 52; 54; 128 | |
| | 3 | 350 | 56 | 27.6 | 23.3 | 11 | 5.5 | 12; 13; 35 | |
| 672f99c, closed, 16 s | 1 | 498 | 77 | 150 | | | 1 | 1,737; 53; 3,408 | |
| | 2 | 485 | 74 | 152 | | | 1 | 1,393; 57; 2,589 | |
| | 3 | 534 | 76 | 93 | | | 3 | 1,262; 50; 2,490 | |

- The generator fell behind, and could not send 161,315 requests of the first hold at 750, and 124,549 of 0.5.0's first.
  It dropped 6 and 4 in two other holds. They count as late. 0.5.0 also refused 18 in its first round.
- **Four holds missed with almost nothing stolen.** They had 4 to 10 slow seconds, which fits
  [the disk's stretches](slow-seconds.md#the-trace). These runs were not traced, so a cause of our own is not ruled out.
- Debt grows because these holds begin on a new cluster. They don't show that it levels off.
- Valkey made [101 to 124](figures-with-long-holds.md) in runs of 7 s on other machines, at half this p99. So the higher ratio
  is no gain of Tercet's, which made 162 to 203 there.

## Do the short rests pay?

[They](slow-seconds.md) buy 2 to 4 ms for some CPU, and a higher rate might win that back. An earlier benchmark, on a
noisy machine, switched the rests and the round's lead within one cluster of the packaged 154393da. It ran in turns with the
packaged cdc41916, which precedes them. Holds took 14 s. Cells are per core; write p99; usual; stolen.

| Rate | Round | cdc41916 | Whole rests | Short rests | Their extra CPU, without the merge node |
|---|---|---|---|---|---|
| 800 | 1 | 153; 590; 109; 172 | 150; 184; 56; 123 | 149; 88; 65; 136 | 3% |
| | 2 | 165; 30; 29; 11 | 154; 43; 40; 52 | 147; 44; 38; 84 | 4% |
| | 3 | 174; 81; 26; 1 | 159; 233; 30; 22 | 154; 27; 26; 11 | 4% |
| 950 | 1 | 163; 168; 116; 180 | 159; 504; 64; 133 | 155; 71; 54; 99 | 3% |
| | 2 | 169; 217; 39; 29 | 183; 97; 30; 3 | 168; 113; 41; 11 | 10% |
| | 3 | 181; 31; 30; 2 | 178; 36; 35; 26 | 162; 434; 60; 55 | 11% |

Nothing held 25 ms at these rates. We reckon that the rests allow a tenth more rate, which saves about the 4% that they cost.
So neither a gain nor a loss is shown for the main number, and they stay for their latency. **At one rate cdc41916 is the
cheaper:** in all six pairs, by 1 to 5% where it had more stolen, and by 12 or 13% where it had less.

## Where the time goes

These are µs for a write, in the order of the rounds. The limits are reasoned, and not measured.

| Role | 0.5.0 at 350 | c6ebffe4 at 650 | c6ebffe4 at 750 | Limit |
|---|---|---|---|---|
| Write nodes | 6.27, 7.89, 7.29 | 2.79, 2.91, 2.67 | 3.24, 2.81, 2.44 | [1.9](write-latency-floor.md#the-cost-of-a-write-on-the-write-nodes) |
| Gateway | 3.95, 5.68, 5.22 | 1.26, 1.32, 1.21 | 1.58, 1.25, 1.09 | [0.6](gateway-runs.md#what-is-left) |
| Backups | 4.46, 4.30, 4.07 | 1.22, 1.28, 1.20 | 1.49, 1.30, 1.14 | |
| Merge node | 1.06, 1.05, 1.00 | 0.42, 0.43, 0.41 | 0.44, 0.41, 0.36 | |
| All | 16.0, 19.1, 17.7 | 5.8, 6.0, 5.6 | 6.8, 5.8, 5.1 | 3.7 |

Twice this Valkey is 4.8 µs. [The profile](the-last-microsecond.md) shows what stands between.

## Counts beside writes

`benchmarks/tracker.py --meters 0 --rate 200k` ran last, with counts of a million keys back to back. They hardly delay writers.

| Counts | Write p50 | Write p99 | Longest write | Longest count |
|---|---|---|---|---|
| None | 10.4, 11.6, 12.0 | 18.2, 20.5, 19.7 | 23, 33, 29 | |
| On owners | 11.3, 11.6, 11.3 | 23.3, 19.5, 18.9 | 45, 25, 25 | 240 |
| On backups | 11.8, 12.0, 11.4 | 20.0, 20.0, 19.2 | 25, 26, 27 | 260 |

## The targets

Only the first row is of c6ebffe4. The others were not run again, and [their runs](figures-with-long-holds.md#the-targets)
are of 19490950 or e2117058. Ratios are to Valkey's work for each core-second.

| Load | Target | Result | Verdict |
|---|---|---|---|
| Rollout mix | 2 times, within 25 ms | 1.6, 1.7, 1.9 at 750; 1.9, 1.6, 1.7 at 650. Only the last was within 25 ms | Missed |
| 1,024 shards; 4,096 | 1.6; 1.3 times | 0.9; 0.6 within 25 ms | Missed |
| 2 million a second on 16 cores | Ten minutes within 25 ms | 8 s at 50 ms, with growing debt | Missed |
| `history` | 1.5 times | 1.4, 2.7, 1.8, against a Valkey that may not be at its best | Not shown |
| Five reads for each write | 1.2 times | 0.9, 0.8, 0.8 | Missed |
| Cold `GET`; `MGET` of six; `PREFIX` | 5; 12; 50 µs | 7 to 9; 20 to 23; 67 to 83 | Missed |
| 6,000 unpipelined connections | 0.9 times | 0.68, 0.65, 0.92 | Missed |
| A write at 30% of the rate | 1.5 times its cost | 1.9, 2.0, 2.8 | Missed |
