# The figures of 0.6.0

Area: speed. Kind: figures. State: of its time. See [the final figures](final-figures.md).

On the default path the packaged program makes 1.4 times Valkey's writes for each core-second, and 2.7 times those of
0.5.0. The goal was twice Valkey, and it is missed. With 1,024 shards it holds a lower rate than 0.5.0 at a p99 of 25 ms.

## Method

The program is commit 700ce536, from `make package`. Later fixes were not timed. Release 0.5.0 (128f9466) came from plain
`make`, and ran at its own defaults: 1,024 shards and no `--memory`. So the gain includes the new settings and the new
build. The new program made the load for both. The machine was idle, with 32 AMD EPYC vCPUs, of which servers had 16.

```sh
benchmarks/compare.py --dir /srv/scratch --tercet PROGRAM --bench build/package/tercet --best --scale 0.2 --seconds 14
```

That is the short form: 5 million keys, probes of 2 s, and a rate held for 14 s. The hold is shorter than the 30 s of
`hand_off_after`, and merge debt was not recorded, so merging may cost more in a long run. Valkey ran for 7 s in a closed
loop, with no limit on its p99. The programs took turns. Every answer was checked, and the keys were read back.
Cells list runs in order. "Per core" is thousands of writes for each core-second, and rates are in thousands a second.

## The rollout mix

| | This release, 256 shards | 0.5.0 | Valkey 9.1 |
|---|---|---|---|
| Per core | 158, 161, 160 | 54, 59, 60 | 110, 111, 113 |
| Rate | 753, 789, 733 | 359, 363, 366 | 1,099, 1,107, 1,116 |
| Write p99, ms | 22.8, 24.1, 24.1 | 24.6, 23.0, 22.3 | 319, 328, 315 |
| `GET` p99, ms | 15, 16, 16 | 12, 11, 10 | 40, 39, 39 |
| `RANGE` p99, ms | 34, 32, 32 | 28, 25, 24 | |
| Write nodes, µs a write | 2.98, 2.93, 2.95 | 7.38, 6.80, 6.55 | |
| Gateway | 1.70, 1.70, 1.70 | 5.34, 4.99, 4.89 | |
| Backups | 1.18, 1.13, 1.14 | 4.12, 4.09, 4.03 | |
| Merge node | 0.43, 0.39, 0.41 | 1.37, 0.96, 1.12 | |
| Disk bytes for each user byte | 2.4, 2.4, 2.4 | 3.6, 3.5, 3.6 | 2.3, 2.3, 2.3 |
| Largest process, MiB | 2,497, 2,524, 2,519 | 584, 596, 607 | 483, 483, 483 |
| Closed loop of 4 s: per core | 178, 186, 182 | 101, 104, 112 | |
| Its rate | 995, 1,043, 1,048 | 657, 683, 724 | |
| Its p99, ms | 30, 28, 28 | 44, 44, 40 | |

A write costs 6.25 µs, and twice Valkey needs 4.5. In closed loops the gain over 0.5.0 is 1.8 times, not 2.7, because the
limit on the p99 holds 0.5.0 to a rate at which its writes are dear.

Before the speed work the branch made 72, 85 and 88 thousand writes a core-second in closed loops, with 1,024 shards and
default memory. That was against 86, 82 and 83 for 0.5.0 and 74 to 83 for Valkey, at a p99 of 50 to 69 ms. Valkey's figure
is a third higher here, and we did not find out why. So compare figures only within one benchmark.

## Other cases

These ran on a second machine of the same kind, without the 256-shard package's rollout mix or Valkey's beside them.
Comparisons with the table above are therefore rough.

| Case | Per core | Rate | Write p99, ms |
|---|---|---|---|
| 1,024 shards, best rate | 78, 70, 84 | 235, 201, 286 | 23.6, 22.5, 25.1 (missed) |
| 1,024 shards, closed loop of 4 s | 94, 147, 145 | 561, 805, 832 | 68, 36, 34 |
| Plain `make`, at a fixed rate for 14 s | 132, 139, 145 | 749, 750, 750 | 28.9, 25.1, 24.3 |
| Plain `make`, closed loop of 4 s | 164, 162, 168 | 938, 928, 941 | 31, 32, 32 |
| `five-reads`, closed loop of 12 s | 42, 47, 47 | 253, 276, 275 | 29, 28, 27 |
| The same on Valkey, 7 s | 54, 54, 58 | 422, 413, 446 | 291, 287, 270 |
| `history`, closed loop of 12 s | 85, lost, 108 | 420, lost, 497 | 77, lost, 57 |
| The same on Valkey, 7 s | 6.9, lost, 10.1 | 41, lost, 53 | 4,162, lost, 3,637 |

- **1,024 shards** make about 0.7 times Valkey within the limit, and the goal was 1.6. Clusters made by 0.5.0 have that many
  by default. A write took 5.7 to 7.3 µs on the write nodes, 2.4 to 2.9 in the gateway, 2.4 to 2.8 on the backups and 1.1
  to 1.2 on the merge node.
- **The package** gains about 10% over plain `make` in closed loops, and 15% at 750,000 writes a second.
- **Five reads for each write** make 0.77, 0.88 and 0.80 times Valkey. The goal was 1.2.
- **`history`** gives no ratio that we trust. Release 0.5.0 made 0.9 times Valkey, so elevenfold is implausible. Valkey's
  p99 of 4 s suggests that its log was being rewritten for much of so short a run. We did not check that.

## A smaller latency budget

The beats spend up to 24 ms of a write's 25, and the gateway's rounds, which were built apart from them, add their own
wait. That looked like the cause of the floor under the p99, so we tried a budget of 20 ms. These are plain builds of
cdd54754, with holds of 8 s and no read-back.

| Budget | 1,024 shards: per core | Their rate | 256 shards: per core | Their rate |
|---|---|---|---|---|
| 24 ms | 65, 78, 60 | 198, 240, 176 | 133, 146, 141 | 575, 692, 561 |
| 20 ms | 91, 73, 76 | 288, 224, 257 | 145, 113, 135 | 671, 507, 648 |

The ranges overlap, and with 1,024 shards the p99 still lay between 24 and 31 ms from 260,000 to 510,000 writes a second.
So the guess was wrong or incomplete, and the budget stays.

## What failed

- The second round of `history` is lost: that round reached the 150 s that we allowed, and the others took 143 and 148 s.
- The search is ill-conditioned. With 1,024 shards the p99 was between 22 and 27 ms in most trials from 200,000 to 580,000
  writes a second, so a millisecond of noise can halve the result. The cause of that floor is not known.
- With 256 shards, two probes of one run had a p99 of 58 and 215 ms, at 851,000 and 792,000 writes a second. Another run
  held 789,000. Release 0.5.0 had two such probes too, of 180 and 234 ms. We did not trace them.
- Not timed here: 4,096 shards, 2 million writes a second on 16 cores, single cold reads, and unpipelined connections.
