# Pacing hand-offs, and what still stalls the log

Area: storage. Kind: decision. State: current.

The first sections are from the speed work that followed 0.2.0, which was [set aside](patches/after-0.2.0-speed-work.patch). The last tells of its port.

## The problem

At 600,000 writes a second the p99 of writes was 754 to 1,753 ms on one guest and 31 to 38 ms on others. Three rules started hand-offs, and two of them
made waves. Each shard's own timer kept shards that began together within a quarter of the period of each other. And when the log outgrew the tops, every shard above the mean was handed over in one tick.

## Tracing first

`benchmarks/stalls.py` prints each few seconds' p99 beside the device's counters, and samples where the loops and the log threads sleep in the kernel. All runs here are single ones on idle guests, with 16 server cores, 10 million keys, and
`vm.dirty_expire_centisecs` set to the usual 3000. Before (ee9ffea), with 64 shards at 600,000 a second:

| Seconds | Worst p99 of a second | Device, MB/s | Discarded, MB/s |
|---|---|---|---|
| 20 to 30, a wave | 246 ms | Up to 925 | 400 to 500 |
| 30 to 40, none | 22 ms | 212 | Up to 56 |
| 45 to 55, a wave | 30 ms | Up to 1,245 | 77 |

So the stall came with the discards, which were mostly the top's own files: the kernel's deadline had sent them to the disk, and a wave then removed them all.

## One pacer

| Option | |
|---|---|
| A random phase for each shard | Reasoned. With 8 or 16 shards on a node, random phases still bunch, and a failover lines shards up again. |
| Even turns by count | It was there for over 64 shards. It ignores hot shards, and small counts. |
| **Turns as long as their share of the bytes** | Chosen. Tops that take even turns are half full on average, so a round must carry twice what the node holds. That needs no measured rate, and restores the spacing after any disturbance. |

Past `top_bytes` the largest top goes, which needs no pacing: it happens once for each top's worth of arrivals. With the pacer and [tops in memory](tops-in-memory.md) (cca1292), the device stayed between 285 and 428 MB/s in each 5 s after the first
hand-offs, with a highest second of 576 and at most 15 MB/s of discards. The run's p99 went from 65.5 to 22.8 ms. The two changes were not run apart. `Pacing.HandOffsCarryAboutWhatArrivesInAnyTenSeconds` holds the pacer to its aim.

**Age moves at most 64 shards of a node in each `hand_off_after`.** A hand-off costs about 4 ms of CPU on its three holders, however small it is. With 256 shards handing over every 8 s, the copy threads were 35% of a backup. The price is that a node with many shards
keeps more log, up to `top_bytes`, so a failover replays more. [An earlier entry](cheap-shards.md) turned this down because merges take a long gap for idleness; they now expect the same period.

**Two mistakes.** At first hand-offs by size also used up turns, so one hot shard could keep the cold ones waiting for ever. And we counted only batches, thinking that a log is never larger than its writes. Installs are in the log too, and the simulator found a small
debt limit full of them, with no hand-off due.

With 1,024 shards (4245482, 110 s) each 10 s had 293 to 343 MB/s once the load's own hand-offs were over, at most 2 MB/s of discards, and a debt of 4.0 to 4.3 GB.

## What is left is the guest's disk

At 2 million writes a second, before and after, with 64 shards and with 1,024, the cluster kept up for about 20 s and then fell to 1.2 million for 15 to 20 s. We expected another wave of ours. But there were no discards, the device was doing
*less* than before, at 450 to 550 MB/s, and the log threads waited alike for their data, their inode and the flush. So we ran `dd` alone, with direct writes of 1,000 MiB each, on such a guest:

| Written so far | MB/s |
|---|---|
| The first 10 GB | 1,625 to 2,249 |
| The next 8 | 297 to 632 |
| The next 9 | 1,216 to 2,168 |
| The next 10, mostly over old blocks | 476 to 2,142 |

The disk gives bursts, and about 500 MB/s between them. The three copies of the log alone are 670 MB/s at that rate, so fourteen nodes on one such disk can't hold it, however evenly they write. This may also be what stalled the runs at 600,000, whose waves
reached 1,200 MB/s, but those were not sampled.

Two longer runs at 8054e81, with eight write nodes and 256 shards, met a guest whose host also withheld 5 to 7 cores on average, so their latencies say little:

| Offered | Length | Taken | Median p99 of a second, in each 10 or 15 s | Debt |
|---|---|---|---|---|
| 1 million | 210 s | 994,000 | 24 to 299 ms, with the device at 420 to 520 MB/s after the first 15 s | 3.0 to 3.3 GB from the first minute on |
| 2 million | 120 s | 1,665,000 | 64 to 118 ms in the four spans that kept up; seconds in the rest | 4.7 to 9.4 GB |

In the second, reads had a p99 of up to 5 s while the backlog cleared, which we did not trace. **So 2 million for minutes at a p99 of 25 ms has not been shown on one machine.**

Not built: pacing the copy of each live file, which goes at the link's speed with 2 MiB in flight. The device's seconds were even enough without it, but a thin link may still feel it.

## The port

The pacer is as above. A top now always weighs at least its memory and its log, which replaced the separate rule for long logs. On an idle machine, with the rollout mix in a closed loop for 16 s, three runs each:

| | Thousands of writes a core-second | Write p99, ms | Disk bytes for each user byte |
|---|---|---|---|
| Before (dc9f9cf) | 190, 181, 174 | 56, 28, 29 | 2.41 |
| Paced hand-offs and merges (f18e1b0) | 187, 188, 181 | 27, 27, 28 | 2.13 |

Runs that short do little merging. Five minutes at 600,000 writes a second were not run for the port.

`DebtOfManyShards` passed at first, and failed once other changes had redrawn its timing. The log of an idle shard is trimmed only past 128 KiB, and yet counted as debt. So enough
idle shards could fill a small debt limit for ever. Such logs no longer count.
