# Scans yield to writes

Area: scans. Kind: decision. State: current.

**Problem.** Sixteen billing connections raised the p99 of writes from 18 to 170 ms. The goal is a rise of a half at most, with default settings.

**Result.** Each turn of the loop has a short slice of scans, which get all the time that writes leave. **The goal is not shown to be met**, and for pages across shards and exports it is probably missed.
A fixed share came first, and is described first.

## Method

`benchmarks/scans_and_ingest.py` writes 200,000 keys a second through one gateway, and scans through another. We ran it with windows of 3 s and data on a memory file system, on twelve cores of a **very busy** virtual machine.
In one profile, other programs had over half of those cores. The p99 without scans ranged from 8 to 45 ms. Each cell is the p99 with scans over that without, from single runs.

| Kind | Before | A fifth of the loop | Also charged for pins and merges |
|---|---|---|---|
| One meter at a time | 1.4 | 1.25 | 1.4* |
| Pipelines of 100 meters | 4.4 | 2.4; 2.1 | 1.5*; 1.9 |
| Pages of 1,000 rows across shards, while the directory is first built | 6.3 | 8.1; 6.9 | 2.7*; 4.3; 6.0 |
| The same later | | 2.7; 2.3 | 2.9*; 1.9; 1.7 |
| Pages of 20,000 rows | 19.9 | 4.6; 4.3 | 2.6*; 2.3 |
| `EXPORTFROM` | 13.7 | 2.4 | 1.4* |
| `DBSIZE` | 10.8 | 1.3 | 1.0* |

A star marks 100,000 writes a second. The share was then cut to an eighth. The runs after that were the most disturbed, and show no gain: 2.1 for pipelines, 9.3 and 3.4 for first pages, 2.3 for later ones, 6.9 for long pages and 1.6 for exports.

**The price** is the scans' rate beside writes. Pipelined meters fell from 31,000 a second to 8,000 at a fifth, and to 4,000 in the run at an eighth. Pages of 1,000 rows fell from 164 a second to about 40 while the directory is built.

## The design

- **Work is estimated,** at 10 µs a page, 0.5 µs a row and 1 ns a byte. A scan's real cost is spread over callbacks, encodings and sends that no timer brackets. An estimate also works in the simulator. Only the slicing of memtables is timed.
- **Pages are cut by rows, not bytes.** A small step in bytes would refuse a large value, and make the scan start again with more room.
- **A scan of one tag waits before it is pinned.** A pinned scan keeps memtables alive, and each write of its shard is compared with its range.
- **New and begun scans have a line each.** In one line, each step of a long scan would wait behind a whole pipeline.
- **A cut no longer filters the memtables' unsorted writes.** That was two thirds of its pins' time, during which commits may be held. The first step does it.
- **A gateway's clients share counts of keys,** as a node's do. Without that, pacing would have made sixteen `DBSIZE`s take half a minute.

## What failed

A strict share made sixteen pages of 20,000 rows fail with `-OVERLOADED`, as far as we can tell because their steps waited in line for longer than a request may take. Yielding had turned slow scans into failed ones.
So the wait was bounded, and past the bound a scan got a slice in each turn whatever the share said.

## Slices in place of a share

The share left the loop idle while scans waited: twenty writes a second slowed them as much as a surge. But a write waits for the turn under way, and not for the loop's average load. So the slice became the only rule.
A turn has 0.2 ms of scans, or a quarter of what its other work took if that is more, and the next turn follows at once. The bounds on waiting went with the share.

These are single runs with windows of 2 s and 20,000 meters, on a machine with a load of 50 to 120 on 32 cores. The rates mean something. The ratios of p99 mean little, since faster scans also take more of the scarce cores.

| Kind | Scans/s beside 100 writes/s: share, slices | Beside 200,000 writes/s | p99 ratio there, share | Slices |
|---|---|---|---|---|
| Pipelines of 100 meters | 8,300; 37,400 | 3,900; 22,200 | 0.8 | 2.9; 1.4; 2.3; 1.3 |
| First pages of 1,000 rows | 138; 583 | 28; 256 | 4.1 | 8.1; 3.9; 2.9; 3.0 |
| Later pages | 169; 586 | 68; 399 | 1.7 | 2.0; 1.8; 1.0; 1.5 |
| Pages of 20,000 rows | | 5.4; 17.9 | 5.3 | 4.8; 7.6; 6.2; 8.1 |
| `EXPORTFROM` | 131; 331 | 130; 392 | 1.9 | 2.4; 1.9; 1.4; 1.6 |

Beside 100 writes a second, whose p99 alone was 3 to 8 ms, the ratios were 2 to 12 with the share and 4 to 23 with slices. Slices of 0.08 ms showed no clear gain, and neither did making pages from the deep levels wait for a slice as they arrive.

Then we measured each turn by its thread's CPU clock, which other programs hardly move, and profiled only the long turns. Pipelines of meters made none. For pages, nearly half was the walk of each tag's writes in the memtable:
a cut pins hundreds of tags at once, and can't wait for slices while commits are held. So a pin now only notes how far the memtable has come (`Memtable::Claim`), and the walk is part of the first step.

| Milliseconds of each second in turns over 1.5 ms | Walk in the pin | In the first step |
|---|---|---|
| Later pages | 180 to 200 | 20 |
| Pages of 20,000 rows | 360 to 410 | 220 to 310 |

The p99 ratios after that step (2.3 to 4.2 for later pages, 4.3 to 6.6 for long ones) were taken at twice the machine's load, and can't be compared. Long pages still make turns of up to 20 ms.
Their profile is flat: copying, decoding and merging rows, which no slice holds back on the node that gathers them.

## Not built

- Turns by connection. A meter scan of the ingest's own now waits behind billing's pipelines.
- Slices for putting a large reply together.
- Gathering on backups by default. It would relieve the owners, but holds commits until the backups have caught up.
