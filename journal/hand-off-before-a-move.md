# Handing a top over before a planned move

Area: control. Kind: decision. State: current.

## The problem

Adding a write node under load stalled reads for seconds. The new owner had to fetch each shard's log, up to 30 s of writes, and replay it, while it also
copied that log to its own disk. Until then a backup answered its reads, and each `IFNEWER` was a lookup there.

## Options

| Option | Outcome |
|---|---|
| The next owner follows the log and builds its top before it takes over | Reasoned. It takes two epochs, and the copy and the replay are still paid |
| The replaying owner borrows a ceiling of versions from a backup | Built once, in `patches/after-0.2.0-speed-work.patch`. Not ported: a planned move now replays about a dozen records. It was [later built for failovers](recovery-of-many-shards.md#the-borrowed-bound) |
| The controller waits for a hand-off before it proposes | Reasoned. It needs a state between placed and proposed |
| **The next owner asks the present one for a hand-off, and seals once that has committed** | Chosen. The hand-off was due within 30 s anyway |

To the epoch change, the wait is only a seal that left late, so none of its rules moves. The old owner serves meanwhile. The wait ends after a second,
well before the controller takes the proposal for stalled, and at once if a member or the merger ails or is suspected. A log under 16 KiB, by default, is just replayed.
A node that has got SIGTERM skips the hand-off, since its time is limited.

## Figures

`benchmarks/overload.py --shards 64 --cases write-added`, on twelve cores of a busy machine, where seconds with no move had waits of up to 200 ms. Every answer was right.

| | Slowest read, ms | Slowest write, ms | Nine tenths of its share, s |
|---|---|---|---|
| Before | 1,892; 2,383; 338 | 195; 135; 63 | 3.8; 3.7; 3.8 |
| After | 1,022; 76; 269 | 361; 59; 110 | 3.7; 3.7; 3.7 |

The programs took turns. The first pair ran at 354,000 writes/s and the others at 320,000. For its 16 shards the new node replayed 27,381 records before, and 220 after.
The goal of 100 ms was met in only one run of three.

### Which logs are too short to hand over

We first guessed 256 KiB. With 4,096 shards most logs were shorter, and were replayed. These runs are at 253,000 writes/s, with all nodes on three cores, so the new node brings no processor with it.

| Bound | Data | Records replayed | Slowest write, s | Slowest read, s | Nine tenths of its share, s |
|---|---|---|---|---|---|
| 256 KiB | In memory | 340,000; 305,000 | 1.5; 2.4 | 2.8; 3.4 | 4.9; 7.6 |
| 16 KiB | In memory | 7,300; 9,100 | 1.1; 1.3 | 2.2; 2.4 | 4.3; 5.1 |
| 256 KiB | On a shared disk | not counted; 244,000 | 2.5; 2.1 | 4.1; 8.4 | 9.6; 10.7 |
| 16 KiB | On a shared disk | 32,000 | 2.6 | 5.4 | 9.0 |

## What is left

With 4,096 shards the goal is missed by far, and we have not traced why. Scans across shards were retried dozens of times in those seconds, and reads behind one on a connection must wait for it.

The handed-over run has an ordinary ceiling, as high as its fastest meter's clock. So in its first seconds the new owner looked up 15% of its writes on holders.
