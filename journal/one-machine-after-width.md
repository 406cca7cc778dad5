# One machine after the work on width

Area: speed. Kind: figures. State: current.

[The work on width](width.md) was to leave one machine no worse than 0.6.0. **That is not shown, and 0.7.0 is probably worse.**
Four of its six runs made 138,000 to 143,000 writes for each core-second, and the other two 167,000 and 169,000. All six of 0.6.0
made 153,000 to 174,000. The ratio of the medians is 0.86. 0.7.0 kept a write p99 of 25 ms in one run, and 0.6.0 in four.
We don't know the cause. Lone clients, reads beside writes and the pause after a kill showed no loss beyond their noise.

## Method

The commits are e838c61a (0.6.0) and 89403d30 (0.7.0). Series A and B each had a new virtual machine with 32 AMD EPYC vCPUs and one
disk, and their own builds of `make package`. The two packages were built and trained at the same time, on different ports.
Each series had three rounds, with 0.6.0 first and no run to warm up.

```sh
benchmarks/compare.py --dir scratch --tercet build/package/tercet --best --rate 650k --scale 0.2 --seconds 36
```

This times Valkey in a closed loop, and then holds the rollout mix through a gateway on a new cluster. Each program generates its
own load. Every answer was right, all keys were read back, and no server returned an error. We ran B because one run of A had
stolen time, and because a lone write's p99 looked worse. B left Valkey out, with `--stores tercet`.

## Every hold

"Per core" is thousands of writes for each core-second. Times are in ms. "Usual" is the median of the seconds' write p99s, and "slow"
counts those over 25. "Stolen" is the core-seconds that the hypervisor withheld. The last column is µs of CPU for a write.

| Round | Program | Per core | Write p99 | Usual | Slow | `GET` p99 | Stolen | Write nodes; gateway; backups; merge node |
|---|---|---|---|---|---|---|---|---|
| A1 | 0.6.0 | 174 | 20.0 | 19.7 | 0 | 18.2 | 0.3 | 2.78; 1.29; 1.21; 0.41 |
| A1 | 0.7.0 | 169 | 20.5 | 20.2 | 0 | 18.2 | 0.3 | 2.84; 1.32; 1.27; 0.44 |
| A2 | 0.6.0 | 165 | 21.2 | 21.2 | 1 | 18.4 | 0.3 | 2.93; 1.32; 1.32; 0.45 |
| A2 | 0.7.0 | **138** | 54.8 | 22.5 | 12 | 19.7 | 4.5 | 3.53; 1.66; 1.50; 0.49 |
| A3 | 0.6.0 | 156 | 606 | 21.5 | 7 | 25.9 | 0.5 | 3.11; 1.41; 1.36; 0.45 |
| A3 | 0.7.0 | 167 | 41.5 | 19.8 | 5 | 17.4 | 0.3 | 2.85; 1.39; 1.25; 0.43 |
| B1 | 0.6.0 | 170 | 20.0 | 19.5 | 0 | 17.9 | 0.3 | 2.87; 1.32; 1.23; 0.40 |
| B1 | 0.7.0 | **143** | 38.4 | 22.3 | 12 | 19.5 | 1.8 | 3.39; 1.56; 1.47; 0.49 |
| B2 | 0.6.0 | 153 | 44.0 | 23.8 | 15 | 18.4 | 0.5 | 3.20; 1.43; 1.39; 0.47 |
| B2 | 0.7.0 | **139** | 50.7 | 22.4 | 11 | 22.0 | 3.2 | 3.43; 1.71; 1.49; 0.49 |
| B3 | 0.6.0 | 162 | 21.2 | 20.9 | 0 | 18.7 | 0.7 | 3.00; 1.33; 1.33; 0.44 |
| B3 | 0.7.0 | **139** | 63.5 | 24.2 | 16 | 36.4 | 0.6 | 3.44; 1.78; 1.43; 0.46 |

All held 648,000 to 650,000 writes a second. The generator could not send 61,308 requests of 0.6.0 in A3, and 3 of 0.7.0 in B3.
They count as late.

| Series A | Beside 0.6.0 | Beside 0.7.0 |
|---|---|---|
| Valkey, per core | 106, 96, 100 | 98, 90, 95 |
| Valkey's write p99 | 1,212, 1,360, 1,442 | 1,163, 1,376, 1,262 |
| Tercet, times Valkey | 1.64, 1.72, 1.56 | 1.72, 1.52, 1.77 |

## What the noise lets us conclude

- **0.7.0 can match 0.6.0.** It did in A1 and A3, and A1 met the target, with 1.7 times Valkey within 25 ms. The ratio of A's medians
  is 1.02. But Valkey was slower beside 0.7.0 in every round, which flatters the ratios to it.
- **It often does not.** The ratio of B's medians is 0.86, and the ranges don't meet. Against A's Valkey, B would be about 1.45 times.
- **The machine may explain a part.** Three of the four dear runs had more stolen than any run of 0.6.0. The merge node took 4 to 11%
  more than 0.6.0's median in the four, and the backups 8 to 13%.
- **It hardly explains all.** B3 had as little stolen as the run of 0.6.0 before it, and made 14% fewer. In the four runs the gateway
  took 18 to 34% more, and the write nodes 14 to 19%.
- **These runs can't say which change did it.** They span [the earlier fixes](cost-of-the-fixes-of-0.7.0.md) too, whose quietest run was
  also dearer mostly at the gateway. B's package may also have had a worse profile than A's, though that can't explain A2.

No counters or profiles were kept. The next comparison should add 56e66183, which precedes the work on width, and change the order
between rounds. It should keep `write.flushes`, `log.hedged`, `write.seconds_of_dear_packets` and `gateway.ticks_at_long_beat`, since two
groups of results suggest a state that begins and then lasts. That is a guess.

The manual keeps the figures of 0.6.0, because these two series disagree.

## The work on width by itself

To narrow that down, a third machine ran 56e66183, which has 0.7.0's first fixes and none of this work, in turns with a95467fa. They
were plain builds, at 550,000 writes a second for 30 s, with five runs each. No run had over 0.5 core-seconds stolen.

| | 56e66183 | a95467fa |
|---|---|---|
| Thousand writes per core-second | 151, 140, 156, 141, 151 | 143, 151, 140, 150, 144 |
| Write p99, ms | 19.5, 20.0, 22.0, 30.2, 19.5 | 20.7, 24.1, 20.7, 20.0, 21.2 |

The ratio of medians is 0.96, and of means 0.98. That is within the first program's own range, so **this work does not explain a
loss of 14% on a quiet machine.** It may still cost more when time is stolen, since hedges now come sooner. And the gateway's cheaper
marks did not show here. Whether 0.7.0 is behind 0.6.0 stays open: one series says so, and the other does not.

## Short runs

After each hold, a new cluster of the same shape took these loads from `tercet bench --meters 10k --warmup 1s`, through its gateway.
Every answer was right, and no request failed. No run of A had over 0.4 core-seconds stolen, and B's were not counted.

| Load | Flags |
|---|---|
| Lone | `--threads 1 --connections 1 --depth 1`, with `--ops set` or `get-hot`, for 3 s in A and 8 s in B |
| Five reads | `--ops set=1,get-hot=4,get-absent=1 --threads 8 --rate 80k`, for 5 s |
| Mixed pipelines | The same in a closed loop, with `--reads-among-writes --connections 32 --depth 100` |
| Kill | `--rate 200k --threads 8` for 6 s, with `SIGKILL` for a write node 4 s after the generator starts. Then the same for another |

| Measure, in ms unless it says | 0.6.0 | 0.7.0 |
|---|---|---|
| Lone write, p50 in A; B | 0.79, 0.72, 0.76; 0.86, 0.71, 0.93 | 0.75, 0.79, 0.71; 0.88, 0.78, 0.94 |
| Its p99 | 2.1, 2.5, 2.0; 2.1, 2.5, 3.0 | 2.7, 2.9, 2.6; 3.1, 2.3, 3.1 |
| Lone read from an owner, p50; p99 | 0.27, 0.26, 0.26; 0.80, 0.91, 0.94 | 0.28, 0.29, 0.24; 0.78, 1.28, 0.82 |
| Five reads: an owner's read, p50; p99 | 1.3, 1.2, 1.3; 3.1, 2.7, 3.4 | 1.2, 1.3, 1.1; 3.1, 2.7, 2.2 |
| A backup's read, p50; p99 | 2.8, 2.5, 3.0; 9.9, 9.0, 10.1 | 2.6, 2.8, 2.5; 9.2, 8.8, 8.7 |
| A write, p50; p99 | 10.5, 10.1, 10.8; 17.4, 16.6, 17.4 | 7.4, 7.4, 10.1; 16.6, 16.9, 16.6 |
| The servers' core-seconds | 33.5, 32.7, 33.5 | 33.6, 34.6, 32.2 |
| Mixed pipelines: thousand requests a second | 595, 690, 619 | 678, 550, 634 |
| An owner's read, p50; p99 | 5.7, 4.6, 5.3; 11.8, 11.3, 11.5 | 4.7, 6.8, 5.1; 10.8, 12.2, 11.3 |
| Kill: the longest pause, by round | 216, 223; 217, 191; 241, 218 | 211, 188; 202, 229; 162, 211 |
| The servers' core-seconds | 15.8, 13.4; 15.1, 12.6; 17.8, 15.1 | 16.5, 14.5; 17.2, 14.3; 15.0, 14.9 |

A lone write's p99 was higher in five pairs of six, by about 0.5 ms, but the ranges overlap. With three write nodes, a kill does not
try heirs that must fetch the log.
