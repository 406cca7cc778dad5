# What the steps of the new write path gained, on an idle machine

Area: speed. Kind: figures. State: of its time.

The pages of the single steps have figures from a busy machine. These runs had an idle guest to themselves, and the builds took turns. Each row adds to the one above it.

`benchmarks/compare.py --scale 0.2 --cases rollout --seconds 16`, with four write nodes, two merge nodes and four backups:

| Commit | Step | Thousand writes per core-second | Write p99, ms | Disk bytes for each user byte |
|---|---|---|---|---|
| a61714d | The start | 179, 177, 170 | 28, 29, 31 | 2.43 |
| 67faae9 | Working prefetches; the command table; the batch visitor | 178, 175, 175 | 30, 32, 32 | 2.50 |
| d5e9b2e | [Joined pages](page-faults.md#nodes-do-without-the-joiner) | 180, 170, 176 | 52, 43, 30 | 2.51 |
| 1372b6e | Flat rows in the log, late followers, windows for holders | 190, 187, 173 | 52, 32, 29 | 2.50 |
| dc9f9cf | One echo; `GET` with no job; expiry | 190, 181, 174 | 56, 28, 29 | 2.41 |
| f18e1b0 | Paced hand-offs and merges | 187, 188, 181 | 27, 27, 28 | 2.13 |
| a57f79c | Tops in memory | 157, 197, 189 | 31, 28, 28 | 1.97 |
| 45156c4 | Staged writes, and one policy for batching | 194, 203, 197 | 27, 25, 27 | 2.00 |

No single step is clear of the noise, and together they gain 11%. With 10 million keys and 20 s the gain is larger, as the old code's small merges then count:

| Write nodes, merge nodes, backups | a61714d | ca33e65a without joined pages |
|---|---|---|
| 4, 2, 4 | 131, 68 (the host was busy), 138 | 213, 208, 203 |
| 3, 1, 2 | 161, 156, 154 | 242, 231, 234 |

In those runs the old code also paid off 1.5 to 2.4 GiB of the load's debt, and the new at most 0.6, so they overstate the gain somewhat. Only longer runs can say by how much.

**The shape matters as much as any step.** At 2a43e80e, two write nodes gave 247, 198 and 244, but only 0.88 million writes a second at a p99 of 39 ms. The manual uses three, the fewest for production, and gives the old release the same shape.

## Other loads

With three write nodes and 5 million keys, a61714d gave these. [The manual](details/benchmarks.md) has the new code's runs, which took turns with them.

| Load | Thousand per core-second | Write p99, ms |
|---|---|---|
| 600,000 a second, 64 shards | 115, 131, 122 | 27, 24, 34 |
| The same with 4,096 shards | 36, 32, 30, at a quarter of the rate | Unbounded |
| Five reads for each write | 47, 56, 42 | 51, 43, 59 |
| No pipelining | 33, 42, 31, so no gain | 99, 70, 112 |
| `GET` of hot keys | 453, 410, 343 | |

## A second round

These runs took turns on idle guests, with 10 million keys and 3, 1 and 2 nodes unless stated. Before is 535f674c. Figures are thousand writes per core-second, with the write p99 in brackets. A star marks a run whose vCPUs waited over 20 s for the host.

| Load | Commit after | Before | After |
|---|---|---|---|
| Direct, 64 shards | 88e1510b | 163\*, 225, 227 (42, 31, 30) | 252, 244, 241 (27, 59, 31) |
| Direct, 1,024 shards | e7e6a294 | 152\*, 162\*, 170 (54, 43, 44) | 176\*, 196, 201 (40, 36, 34) |
| The same at 600,000 a second | e7e6a294 | 113\*, 122\*, 130 (73, 50, 30) | 121\*, 127, 128 (34, 43, 29) |
| Gateway, with only receipts, users and the clock's check added | bcbab0d6 | 179, 159, 178 | 173, 166, 165 |
| Gateway, after its tuning | e7e6a294 | 155\*, 145\*, 169 (29, 36, 27) | 158\*, 182, 179 (35, 27, 28) |
| The same at 600,000 a second | e7e6a294 | 92\*, 89\*, 96 (56, 36, 19) | 107\*, 109, 108 (23, 19, 22) |
| 2 million a second offered to 7, 2 and 4 nodes with 1,024 shards: millions served | bcbab0d6 | 1.68, 1.57, 1.59 | 2.00 (47), 1.54, 1.50 |

So direct clients gained about 8%. Through a gateway the tuning about paid for [receipts](details/receipts.md): 88e1510b made 159, 171 and 163, as before. Whether it lost something against e7e6a294, or only met another guest, is not known.

One program with switches, of a state between those, ran the direct load three times with each:

| Switch | Runs |
|---|---|
| None | 211, 236, 245 (29, 29, 29) |
| [Peers first](patches/peers-first.patch) | 263, 245, 241 (42, 35, 27) |
| The same, and again after each 0.7 ms of clients | 234, 222, 243 (30, 35, 29) |
| Peers first, with a stream's gap at 2 ms and not 1 | 265, 259, 240 (28, 28, 32) |
| [Two flushes in flight](patches/two-flushes-in-flight.patch) | 225, 228, 242 (31, 32, 64) |
| The same with peers first | 243, 251, 245 (36, 36, 53) |
| `thp:always` | 260, 251, 236 (34, 28, 31) |

Every range overlaps the first, and none landed. Peers first with the longer gap is the one to time again, with more runs. A like trial of the [sender thread](full-loops.md) at 2 million a second was void: its vCPUs waited 310 to 1,227 s in each run, and rates lay between 0.8 and 1.8 million with any switch.

## What is next

What is left is mostly [packets](packets.md), which grow with the number of write nodes, and records of one or two writes, which grow with the shards. [Full loops](full-loops.md) has both.
