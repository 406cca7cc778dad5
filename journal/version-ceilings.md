# Deciding `IFNEWER` without reading

Area: storage. Kind: decision. State: current.

## The problem

`IFNEWER` is 60% of the rollout mix, and each one looked its key up. With tables out of memory that is one disk read for each
write. The floor is one cache miss: meter time mostly rises, so a bound on the stored version gives the exact answer.

## What a run records

| Option | Why not |
|---|---|
| Its highest version | One meter whose clock is years ahead spoils the shard. |
| The highest for each of N buckets of keys | Reasoned. A shard at Larkspur has 9,800 meters, and 10 that are ahead spoil 4% of 256 buckets by tag, or nearly all by key, as each has 50 keys. It also costs 1.5 KB for each run, in every manifest, whether or not a clock is wrong. |
| **The highest ordinary version, and a list of the meters above it** | Chosen. It is about 10 bytes, and 17 more for each listed meter. The listed meters need no lookup either. |

Versions have no unit, so "far ahead" can't be a number of seconds. A meter is listed if it lies above where the spacing of the meters
under it would reach (`HighestOrdinary`). A first idea took that spacing from the median. In a shard's oldest run, which spans weeks, that
would have let a clock half an hour ahead pass as ordinary, and spoil the shard for half an hour after each full merge.

A lookup may skip only the oldest runs. A newer run with a low ceiling may hold the plain `SET` that cleared a high version beneath it
(`Ceiling.ARunThatHidesAHigherVersionIsStillRead`).

## Ceilings were not enough

We expected them to leave only the late messages. But ordinary clocks differ by up to a second either way, so for two seconds after each
flush the newest run's ceiling is above many fresh messages, and a busy shard flushes every few seconds. The same happens to the manifest after a hand-off.

| Option | Why not |
|---|---|
| Keep the filters of runs that were just handed over | Reasoned. A hot key is in those filters. |
| A version for each key in each run of the top | Reasoned. 6 bytes a key is 290 MB at the debt limit. |
| **One table for the node, of the highest versions by key** | Chosen. Each line of 64 bytes keeps five keys, and the highest version that it has evicted. It evicts the lowest, so that number is many seconds old, and clocks that are ahead stay in their own cells. It only ever rises, so no flush, hand-off or move has to tell it anything. |

## Figures

Two write nodes, a merge node and two backups on 8 cores of a busy machine, one run of 10 s each, 132,000 writes/s of one kind, evenly on 3 million keys.
The budgets are small, so that most keys are only in the deep levels: `memtable_bytes=16MiB`, `cache_bytes=16MiB`, `top_bytes=64MiB`. One message in 20 is late,
one in 100 a repeat, and one meter in 1,000 is years ahead. The variants are one build with each step switched off.

```sh
tercet bench --meters 60k --rate 40k --ops ifnewer --surge scattered --hot-share 1 --surge-start 0s --surge-length 24h --warmup 12s --duration 10s
```

| | Cores, all roles | Against `SET` | Searches of the top's runs, for each write | Lookups for each write |
|---|---|---|---|---|
| `SET` | 1.77 | | 0 | 0 |
| `IFNEWER`, no bounds | 3.21 | 1.81 | 0.95 | 0.77 |
| With ceilings | 2.49 | 1.41 | 0.61 | 0.065 |
| And recent versions | 1.99 | 1.12 | 0.049 | 0.029 |

The kernel had the deep files in memory, so no lookup reached the disk. A lookup reads about one block at most, so 0.029 also bounds the disk reads. At 45 µs of CPU
each they would add 1.3 µs to 15, which makes 1.22.
