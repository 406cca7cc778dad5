# Slow holders, and what owners made of them

Area: storage. Kind: decision. State: current.

With 2 billion keys at 2 million writes/s, heavy merges made the holders' machines slow, and the cluster never recovered. This entry is about the owners' part in that.
Their counters for the whole run, at b330123, in which they took 648 million writes:

| Counter | Total | What it meant |
|---|---|---|
| `deep.reads_hedged` | 3.0 million messages | Each could be sent to a second and a third holder |
| `peer.call_timeout`; `peer.late_reply` | 729,000; 614,000 | Holders did the work, after the asker had given up. These count calls of every kind |
| `deep.reads_unanswered` | 1.0 million queries | |
| `read.repeated` | 21 million | It also counted reads that had failed and were past their deadline |

## The collapse, in a test

The figures of this section are from the first version of the cure, which was set aside with [other speed work](patches/after-0.2.0-speed-work.patch).

`SlowHolders.*` has two holders that each work off one queue at a fixed speed, and offers them 20,000 queries in 10 s. The old reader collapsed **at 80% of their capacity**.
It began with everything on the merge node, which fell behind, and from then on each query went to both, and again after 200 ms of silence.

| Reader | At 80%: answered | Asks | At 200%: answered | Asks | Work left on a holder at the end |
|---|---|---|---|---|---|
| Before | 6,190 | 148,548 | 1,070 | 237,522 | 232 s |
| Now | 20,000 | 23,224 | 11,865 | 11,915 | None |
| Now, without the window | 9,519 | 23,254 | 3,664 | 23,271 | 28 s |
| Now, without the budget | 20,000 | 24,971 | 11,865 | 11,915 | None |
| Now, without patience | 20,000 | 23,221 | 5,404 | 11,950 | 0.5 s |

One slow holder beside a fast one is passed by as before: p99 is 21 ms. The test's holders never refuse, as real ones do when their memory is full, so it shows the reader alone.

- **The window.** A holder gets 512 keys plus what it answered in about the last 0.2 s. The rest waits with the owner, where it can go to another holder as a first ask, and costs
  no holder anything if it expires. A full holder that is prompt is waited for, so a burst does not spill onto backups.
- **The budget.** Second asks get a tenth of the first ones, with 4,096 keys saved for the loss of a holder. Going on from a holder that is suspected, or lacks the tree, is free: otherwise a stale route would fail nine reads in ten.
- **Patience.** An ask counts as late only after three times the holder's usual answer time. In an overload every read leaves the line just before its deadline, so
  without this half of the answers were thrown away. The price is that a read can outlast `request_timeout`: the longest took 2.0 s against 1.5.

We expected the budget to be the cure. It bounds the asks, but alone it still collapses, because a queue of first asks on the holder also grows past the deadline. With the window it only
takes the median from 301 to 218 ms. It stays because it bounds repeats after refusals, which the window does not.

A window by age (send nothing while the oldest ask is over 100 ms old) was not built. It would release the whole line in one burst when the holder caught up.

On a calm cluster the window showed no cost. `benchmarks/compare.py --stores tercet --cases get-deep scan del --scale 0.3 --short-seconds 3` ran twice each on four cores of a busy machine:

| Requests a second | Before | After |
|---|---|---|
| `get-deep` | 457,000; 533,000 | 571,000; 580,000 |
| `scan` | 34,000; 36,000 | 40,000; 42,000 |
| `del` | 155,000; 193,000 | 199,000; 152,000 |

## On real processes

All merge nodes and backups shared one core of a busy machine, and their files were dropped from the page cache twice a second. There were 100,000 meters in 256 shards.
Meter scans rose from 4,000 a second to 16,000 for 10 s. Each row is one run.

| Reader | Answered a second in the surge | Live nodes found down | Normal again after |
|---|---|---|---|
| Before | 1,096 | 14 | More than 20 s |
| With the window and the budget | 10,596 | 0 | 3 s |

The holders needed no change. The first version also bounded their lines of cold reads, which their reservations of memory now do.

## What older tests caught

| Mistake | Cure |
|---|---|
| Answers that a partition had delayed raised a holder's usual time to a second. In the next partition, reads then waited far past their deadline. | Patience is at most a third of `request_timeout`, and only for a holder that has been in touch all along. |
| A read whose ask was taken as lost, and whose repeat found the window closed, named no holder at its deadline. It got `-CLUSTERDOWN` from a cluster that was only busy. | A read remembers the holder that it waits for. |

One owner can no longer make a line long enough to fill a holder's memory. The tests of that bound now call the holder directly, as many owners together would.
