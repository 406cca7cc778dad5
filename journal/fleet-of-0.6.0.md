# Release 0.6.0 on real machines

Area: speed. Kind: figures. State: current.

## The questions

Release 0.5.0 collapsed three times in eight minutes on 27 noisy machines, at 800,000 writes a second, with no node
failing. On one machine the new [judge](relief.md) and [standbys](standbys.md) end that. But one machine has one disk,
one kernel and links that cost nothing. So:

1. Does the same run now hold for ten minutes with no error, and through the kill of an owner?
2. Where does a write's time go on such machines, and how far is that from what their links and disks allow?

## Run 1: before the speed work (acb163d0)

It had the shape of 0.5.0's run: eight write machines of four cores, four merge nodes and eight backups of two, six
application hosts of four with a generator and a gateway each, and one controller. `deploy/host.sh` started everything
with default settings, 1,024 shards and one node on each machine. After a preload of 200 million keys, the rollout mix
ran at 243,000 writes a second for 40 s and at 800,000 for 600 s. One owner was killed at second 528. It ran once, and
took 28 core-hours. The machines are virtual, differ in speed, and send their traffic through tunnels on their own cores.

**It did not collapse, no write failed and no answer was wrong, but it missed every goal for speed.** Of 2% of the
meters, every key was read back. In the surge 149 reads and scans failed.

### Where the time went

A write needs two round trips and a sync, which is 9 ms at these machines' medians. A lone write on the idle cluster
took 9.4. The least CPU for a write is 3.7 µs, by the sum of its packets, syncs, copies and indexes.

| Phase | The limit | Measured | Half; 90%; the last, or p50; p99 |
|---|---|---|---|
| Preload, on six generators | 75 s, if eight loops took 3 µs a key | 224 s | 202; 224; 224 s |
| A lone write, at 243,000 a second | 9 ms | | 33; 419 ms |
| A pipelined write then | 9 ms, 3.7 µs | 48 µs | 238; 844 ms |
| A lone write in the surge | 9 ms | | 40; 573 ms |
| A pipelined write then | 9 ms, 3.7 µs | 20 µs | 573; 4,391 ms |
| A read then | 8 ms | | 455; 13,500 ms |
| A bare round trip then | | | 3.9; 53 ms |
| The 25 s around the kill | A pause of 0.3 s | A pause of 5.3 s | 1,278; 5,898 ms |

| In the surge, % of the time | Write nodes | Backups | Merge nodes | Gateways |
|---|---|---|---|---|
| The loop computes | 47 | 26 | 18 | |
| The loop is in the kernel, mostly to send and receive | 16 | 13 | 14 | |
| The loop waits for a core | 10 | 21 | 28 | |
| The loop waits for input | 27 | 40 | 40 | |
| The disk is busy, beside the loop | 14 | 17 | 21 | 0 |
| The hypervisor withholds the machine's cores | 19 | 12 | 23 | 20 |
| Cores used by Tercet; by the machines in all | 6.1; 12.5 of 32 | 4.1; 8.5 of 16 | 2.7; 4.3 of 8 | 3.2; 9.1 of 24 |
| MiB sent a second | 418 | 34 | 381 | 210 |

### Why the last were last

**One slow machine.** The hypervisor withheld 2.6 of one owner's four cores all run long, against 0.2 to 0.6 for the
other seven. Its loop ran 13.5 ms late against 1.2, and its commits had a p99 of 312 ms against 78 to 131. Replies keep
their order, and every pipeline has writes for every owner. So all writes waited for that machine: a pipelined write
took 14 times as long as a lone one.

**The judge kept giving it shards.** It took half of them, or all, and gave them back by steps, so the node had between
0 and 128, and 68 at the median. Half a share halves a node's load, but a pipeline meets its stalls as often as before.
Each move also held up scans across shards, and the reads behind them.

Short runs of 20 s afterwards show that conditional writes and scans are not the cause at a light load. In the first
of them two generators missed their start.

| Load | p50; p99 on one generator, ms |
|---|---|
| 243,000 a second: the mix; without `RANGE` | 68; 147 and 67; 225 |
| The same with only `SET`; with only `IFNEWER` | 89; 299 and 76; 266 |
| 800,000 with only `SET` | 112; 426 |
| 800,000 of the mix without `RANGE` | 614; 2,880 |

So the machines mostly waited, and for the slowest of them. That puts the judge first, then the hops that a write waits
for in turn, and then the owners' CPU, since a loop that is 63% busy has no room left when a fifth of its time is taken.

## The question for run 2

Run 1 had a tenth of the keys and 40% of the rate. What breaks first at the full 2 billion keys and 2 million writes a
second, with the new [rule for weak machines](weak-machines.md), in three zones, while a machine of each role and the
leading controller fail? One machine can hold neither the keys nor their 40 million tags.
