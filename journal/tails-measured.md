# What faults and moves cost clients, against the targets

Area: control. Kind: decision. State: current.

`benchmarks/tails.py --rate 544000 --warmup 2 --hold 10` ran at f06edc6a, on 32 cores with no other work. They waited 1 to 5 s in all for their host in each run of two minutes.
The rate is half of the capacity of [the last such run](relief.md#measured-against-050), which also has the figures of 0.5.0. A calm p99 was 20 to 25 ms.
No answer was wrong, and no request failed, but for the generator's own backlog. We did not run at 75% of the capacity.

| Event | Figure | Runs | Target |
|---|---|---|---|
| Stutter, once | Shards moved; worst second's p99, ms | 0; 43 | None; within 50 of calm: met |
| Join | Epochs for shards | 180 for 103 | 2.5 each: met |
| | Worst second's p99, ms | 45, 32, 37 | 100: met |
| | Slowest `RANGE`, ms | 76, 85, 66 | 200: met |
| Drain | Epochs for shards | 227 for 114 | 2.5 each: met |
| | Worst second's p99, ms | 41, 45, 53 | 100: met |
| | Slowest `RANGE`, ms | 70, 96, 127 | 200: met |
| Kill | Busiest heir's gain | 17% | 25%: met |
| | Normal after, s | 1, 1, 1 | 3: met |
| | Slowest `RANGE`, ms | 839, 865, 865 | 1,000: met |
| | Pause, ms | 577, 592, 606 | 300: **missed** |
| | Longest wait of a pipeline, over a lone write's | 2.0, 3.3, 3.1 | 2: **missed** |
| Freeze | Pause, ms | 1,237, 1,190, 1,111 | 1,000: **missed** |
| Zone, twice | Normal after, s | 5, 4.9 | 10: met |
| | Longest wait of a pipeline, over a lone write's | 3.9, 4.3 | 2: **missed** |
| Stalls of 250 ms in 270 | Relieved after, s | 4, 4, 4 | 5: met |
| | Pause, ms | 5,423, 6,611, 1,784 | None was set, but this is the worst |
| All | Sound nodes relieved | 0 | 0: met |

Lone writes waited 179 to 288 ms after a kill, and 750 to 773 after a freeze, which is within both targets. Pipelines waited about 400 ms more in each. Their mix has reads and scans, behind which replies wait in order, so we suspect the heirs' replay. That was not traced.
Joins and drains also pass the ratio of 2 by a little, at waits under 85 ms.

## The stalling owner

It was relieved in time, and clients waited for up to 6 s more. Each move took a turn of the old owner, so its shards left one after another, while its queue grew. A pipeline waits for the last.
Turns exist to spare a node's clients, and these are best served by leaving. So a relieved owner's moves now take turns only of their heirs. The two ran alternately:

| | Before | After |
|---|---|---|
| Pause, ms | 3,355, 6,409, 6,360 | 2,077, 2,170, 1,727 |
| Normal after, s | 6, over 10, 9 | 8, 6.9, 5 |
| Shown as relieved after, s | 6, 4, 4 | 6, 7, 4 |

**The gain may be partly luck.** Such a node is sometimes found down, which frees its clients at once, and the script does not record that. In two of the new runs the waits fell before status showed a relief. One old run of six was as good as these.
By this second series, the median relief misses its 5 s.

## May this shard open?

The rules for one epoch were pure already. But the candidate combined them twice, once to decide and once to tell status why it waited, and a shard that only waited for a moment was said to have lost its disks.
`MayOpen` in `src/log/epoch/may_open.h` now gives the opening or the obstacle, and status words that verdict. A salvage that accepts a loss still decides by itself, as it must ask holders.
