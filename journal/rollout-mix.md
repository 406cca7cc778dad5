# The rollout mix in the load generator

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
