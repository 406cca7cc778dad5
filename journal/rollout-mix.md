# The rollout mix in the load generator

Area: tools. Kind: decision. State: current.

## The problem

Release 0.1.0 was timed on closed-loop plain `SET`s, with one backup copy and nobody reading: 245,000 writes per core-second. Its user
sends `IFNEWER` and `DEL` while operators read and scan, with two backups. The generator could not offer that. Its `IFNEWER` carried a
write counter, so every message was newer and the only right reply was OK; reads shared the writers' connections; a `RANGE` covered four
meters, anywhere.

## Checking `IFNEWER` exactly

| Option | Why not, or why |
|---|---|
| Accept OK or nil, and check only later reads | A store that applied every late message would pass, as reads would show what it said it applied. |
| Keep each key's 64-bit version | 24 bytes a key with padding, and a key's row would straddle cache lines. |
| **Keep a 32-bit stamp, in ms of load, and add the meter's offset when sending** | 16 bytes a key. A meter's skew and its years ahead are a function of the seed, so stamps of one key compare as its versions do. |

The first run against 0.1.0 found the known fault at once: a late message after a `DEL` was applied. So the old release is now a peer of
its own (`--peer tercet-0.1`), with that one rule changed.

A late or repeated message carries a value that was never sent before. A true repeat would carry the same bytes, but then wrongly applying
it would be invisible.

**A mistake.** The stamp was first noted only on an acknowledgement. A write can also be settled by a read that shows it, and then lose
its reply; the key then had no doubt and the old stamp, and a right nil was called wrong. A test with a slow link found it.

## Choices where the mix's definition is silent

Each takes the harder reading.

- Ordinary clocks are off by up to a second, so that no summary of versions can rely on meters agreeing.
- "4 reads for each 100 writes" counts requests, and a tenth of them are `MGET`s of 4 to 8 keys.
- A surge multiplies reads and scans too, and puts them on the hot meters. Before, it added only writes, which would have left 1.2 reads
  for each 100 writes at 2 million a second.
- `GET`, `PREFIX` and `RANGE` share connections, so a slow `RANGE` shows in the latency of reads.

## Giving Valkey its best

The connections and depth that suited Valkey on plain `SET`s did not suit it with 24 clients and reads apart. Six pairs on 16 cores, 10 million
keys, closed loop, a quiet machine; single runs of 20 s but for the first row:

| Connections x depth | Writes/s | Per core-second | p99 |
|---|---|---|---|
| 384 x 100, as before (three runs) | 658,000 to 664,000 | 71,600 to 73,800 | 345 ms |
| 144 x 100 (disturbed) | 370,000 | 49,900 | 219 ms |
| 288 x 30 | 443,000 | 57,800 | 103 ms |
| 144 x 400 | 786,000 | 87,500 | 410 ms |
| 144 x 1,000 | 848,000 | 83,900 | 1,081 ms |
| 768 x 100 | 855,000 | 89,000 | 463 ms |
| **384 x 300** | 1,004,000 | 93,300 | 500 ms |

Keeping the old setting would have flattered Tercet by 30%. The comparison uses the last row, although its p99 is twenty times the goal.

The baseline, 672f99c, takes 468,000 to 505,000 writes/s of the mix in a closed loop, at 57,900 to 62,300 per core-second, with a read p99 of
over a second (three runs of 30 s).

## How the figure moved

Single runs of the store `tercet` on the case `rollout`, on quiet machines except where the row says. Machines differ, so small steps mean little.

| Commit | What it added | Writes/s | Per core-second | µs a write: write, backup, merge nodes |
|---|---|---|---|---|
| cff0c24 | Release 0.1.0 | 546,000 | 63,200 | |
| e680774 | Conditional writes decided at the end of the log | 699,000 | 78,000 | |
| 48bf5d0 | Ceilings, and the cut | 687,000 | 97,400 | 5.98, 3.38, 0.85 |
| f016dcc | Huge pages, and a late third member (a noisy host) | 801,000 | 105,500 | 5.36, 3.22, 0.83 |
| d10d4c5 | Resting loops, longer flushes, the top's write-back, spread hand-offs | 950,000 | 136,800 | 4.34, 2.32, 0.61 |

**Hand-offs stalled the log.** At 600,000 writes a second, write p99 was 614 ms at f016dcc. All 64 shards handed over within 8 s, and the disk held up the log: write p50 was
500 ms while reads stayed near 20 ms. There was no such stall on tmpfs, and the same stall with plain `SET`s. At d10d4c5 the p99 was 30.7 ms.

That one run was too little to call it cured. Three runs at 6bc75c6 gave 1,753, 754 and 860 ms. In the second the host was quiet and the p99 of reads was 11 ms, which points at the
disk again. Debt fell by 1.9 GiB in each, so large merges fell within the measured time. We did not trace them, and don't know whether the guest's disk or a later commit made the difference.

**Loops were full at any rate.** Before loops rested, each client packet got a turn of its own, so the write nodes' loops were full at any open-loop rate: 5.35 cores on five nodes at
400,000 writes a second.

**Left open.** Eight write nodes, offered 2 million a second, took 0.94, 1.02 and 1.68 million on 10 to 12 cores; the spread is unexplained. And reads with small budgets came out
15 to 43% below 0.1.0 on a noisy guest, although a [run side by side](request-path-cost.md#what-each-change-gained) before the last changes to pacing had hot `GET`s 7% ahead.

## Hand-offs still come in waves

We took the fall of the write p99 at 600,000 a second, from 614 to 31 ms, for a cure. It was one run on one guest; three on another gave 754 to 1,753 ms. So 6bc75c6 ran
once more, for 66 s on an idle third guest, with `/sys/block/*/stat` sampled each second:

| | Device, MB/s | Discarded, MB/s | Write p99 of a second |
|---|---|---|---|
| Between waves | 200 to 210 | 0 | 20 to 31 ms |
| First wave: debt falls from 3.6 to 0.6 GB in 8 s | 430 to 790 | 230 to 740 | 30 to 101 ms |
| Second wave, about 28 s later | 400 to 1,040 | Up to 160 | 24 to 39 ms |

The whole run's p99 was 38 ms. With 16 shards a node the hand-offs still bunch, so the disk's load swings fivefold, and a guest whose disk is slower at that peak, or at discards,
would stall the log. That is inferred: the stalled runs were not sampled. Pacing hand-offs by bytes, so that the device sees about the mean, is the next thing to try.
