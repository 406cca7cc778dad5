# What a flush costs, and who needs it at once

Area: log. Kind: decision. State: current. [The hedge](tail-of-pipelines.md#commits) has since lost its timer.

**Problem.** The default local cluster took 1.7 to 1.8 cores for 10,000 writes a second of the rollout mix. Counting each thread's wake-ups showed why: nearly every second write had a flush
of its own, and each flush woke four processes and synced three disks. The log threads alone woke 13,000 to 23,000 times a second. On this virtual machine a wake-up costs 15 to 30 µs, and a sync three to five of them.

The floor, with a 4 ms wait and two owners, is 500 flushes and 500 to 1,000 syncs a second. Clients that send each write alone add a receive and a send for each, about 0.3 cores.

## Numbers

`tercet local up` with defaults, and `tercet bench --meters 10k --rate 10k`. Single runs of 7 to 8 s on six cores of a machine whose other cores and disk were busy with compilers, so the
latencies are poor and rows far apart in time differ by up to 25%. Each pair below was run back to back.

| Change | Cores before, after | Wake-ups of log threads a second | Frames a second |
|---|---|---|---|
| The third member and the other backups hear at a 16 ms beat | 1.72, 1.34 | 13,100, 8,900 | 6,500, 4,900 |
| A steady stream flushes at a 4 ms beat; early records wait for their sync; a hurry starts short (three minutes later) | 1.34, 0.96 | 8,900, 5,100 | 4,900, 3,300 |
| The file grows ahead of small syncs (a calmer quarter of an hour) | 0.74, 0.66 | 6,200, 4,500 | 3,000, 3,100 |

In the last run there were 517 flushes and 1,216 syncs a second, p50 was 5.4 ms and p99 11.5 ms. At 120,000 writes a second there were 415 flushes, 970 syncs and 9,200 frames, most of them for reads.

On a quiet machine, at 0674ba5, the same load took 0.80 cores with a p99 of 5.95 ms. Release 0.1.0 took 2.3, so the goal of a third is missed by 0.03.

## Choices

**Two members at once, and a hedge.** Sending to all three lets the faster two commit, and that is worth something only when one is slow. So the owner watches one exchange with each partner
in each beat, and calls the third in when it is late. Our first hedge then stayed on for 100 ms. One slow sync in twenty-five kept it on for good, and the backups still synced 950 times a
second. It now starts at 2 ms and doubles. The price: the third copy is up to 32 ms late, a failover has more tail to copy, and a stall of the partner costs 3 to 8 ms that it did not before.
The same mechanism replaced the read path's own choice between asking one member and both.

**Telling a stream from clients that wait.** Holding writes for 4 ms costs a stream nothing but latency, and cuts closed-loop clients to a quarter of their rate.

| Signal | Why, or why not |
|---|---|
| The rate | Fifty unpipelined clients have the same rate as a stream. |
| Pauses between arrivals | A thin stream has them too, and a slow disk hides those of a closed loop. |
| Try waiting, and see whether the rate holds | Chosen: it measures the very thing at stake. Failed trials grow four times rarer each time, and a lone client, whose writes never overlap, gets none. |

**Growing the file ahead.** A third of a sync's CPU was the inode, since at this rate no segment is old enough to be reused. Writing 256 KiB of zeros ahead cut the write nodes' log threads from 0.13 to 0.09 cores. It doubles
the log's bytes while it grows, so it stops when chunks pass 16 KiB. `fallocate` would not help: the first write to each block still changes the extent tree.

Not done: aligning every periodic timer (about 100 wake-ups a second for each process, so 0.015 cores in all); making a write node's own sync wait for its peers' records, which would halve its syncs for another timer and 0.3 ms.

## Disk bytes: the goal of a third fewer was missed

A small write is about 200 bytes, and 115 in each of three logs. Stamps added 1.6%; fewer syncs removed some padding, which matters only at light load. Two things could reach the goal, and we took neither.

| Option | Gain | Why not |
|---|---|---|
| The third member keeps no record that both others have | A quarter of all bytes | After one lost disk the last half minute would be on one machine, and after two it would be gone, where today a salvage loses almost nothing. |
| zstd level 1 for batches | 88 bytes against 113, so a seventh of all bytes | 0.63 µs a write to compress against 0.17, on the owner's loop, and 0.25 against 0.04 on each backup. CPU is the scarcer. |

Those figures are from a loop over batches of 32 values like the generator's. With batches of one, LZ4 gives 169 bytes for 0.8 µs, so such records stay uncompressed.
