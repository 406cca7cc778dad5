# The floor under a write's p99, and what a record costs

Area: speed. Kind: decision. State: current.

## The problem

With 1,024 shards the p99 of a write lay at 22 to 27 ms [at any rate](figures-of-0.6.0.md). And a write took 2.95 µs on the
write nodes and 1.14 on the backups, where twice Valkey needs 2.0 and 0.7. **Neither of those costs is reached.**

## Where the time goes

One key in 256 was stamped at the client, on its arrival, at its flush and at its commit. This is release 0.6.0 before
these changes, from plain `make`, on an idle machine with a real disk, in single runs of 12 s of the rollout mix. Cells
have the median, the p90 and the p99, in ms.

| Shards, and thousand writes a second | To the owner | Until the flush | Until the commit | To the client | In all |
|---|---|---|---|---|---|
| 1,024 at 300 | 2.5, 3.4, 4.2 | 3.5, 9.9, 11.5 | 4.1, 5.8, 7.1 | 4.8, 11.4, 15.6 | 17, 22, 25 |
| 1,024 at 600 | 2.6, 4.1, 6.1 | 3.7, 6.8, 8.6 | 5.7, 8.0, 11.0 | 5.9, 10.5, 15.4 | 19, 23, 29 |
| The same, with all beats at 8 ms | 2.7, 4.3, 6.1 | 4.0, 6.8, 8.1 | 5.0, 6.8, 9.8 | 4.6, 8.4, 14.4 | 17, 21, 25 |
| The same, and loops rest 0.25 ms | 2.4, 3.9, 5.9 | 4.4, 6.9, 7.7 | 4.5, 6.4, 10.2 | 4.1, 8.3, 13.4 | 16, 21, 26 |
| 256 at 750 | 2.6, 4.1, 5.9 | 2.6, 6.4, 7.9 | 5.0, 6.7, 9.5 | 4.7, 8.9, 13.4 | 16, 20, 25 |
| 4,096 at 400 | 3.0, 5.3, 8.3 | 7.2, 11.0, 13.4 | 8.4, 13.9, 21.6 | 9.0, 17.5, 26.6 | 29, 38, 48 |

The longest part comes after the commit. Replies keep their order, so each waits for the slowest owner, and for any
earlier write whose lookup has missed the flush. The p99 is about the longest beat of any owner, plus the commits' p90,
plus 9 ms. Three things held it up:

1. **Thin batches overruled the pacer.** They waited up to two more beats, counted from their own first write. So owners
   flushed every 8 or 12 ms, each at its own time. That is why [a smaller budget](figures-of-0.6.0.md) changed nothing.
2. **The pacer spent what a light load saved.** It took the way to the client to be as long as a commit, but a gateway's
   rounds don't shrink with the load.
3. **The log waited for company only in the first millisecond after a beat,** and a busy owner's flush ends later. So a
   partner's records queued behind the sync of the node's own.

We had suspected the loops' rests and the disk. A sync took 0.9 ms, and a quarter of the rest gained no p99 for 1.2 µs
more a write.

## The changes

| Change | By itself |
|---|---|
| Thin batches, and owners that are behind, flush at even beats, which all share | The third row above: 8.23 µs a write against 8.54, and 4 ms off the p99 of that one run. |
| The pacer leaves at least 8 ms for the way | A beat of 12 ms needs commits within 4 ms, and not 6. Not timed alone. |
| The log waits up to 1.5 ms for the flushes that it expects | 1.7 to 2.2 syncs for each flush against 2.5, with the backups' counted. |
| LZ4 clears its table for 1,200 bytes or more | Alone, batches of 16 entries took 247 ns an entry against 333, and of prose 582 against 962. The bytes are the same. |
| Batches are pooled, and records are packed in place and refer to their batch | Two copies and two allocations fewer for each record. Not timed alone. |
| Records with the same followers lie back to back, and enter a frame as one piece | 23 ns a write with 256 shards and 87 with 1,024, both within the noise. |
| The log's last records are copied a chunk at a time | Still 33 ns a write. Keeping the chunks themselves would remove that. |
| A group of writes fetches the ends of its batches together, and a group of records its memtables' | Nothing in two local pairs, on a processor with 2 MiB of L2. With 512 KiB the first gained 158 ± 50 and 39 ± 87 ns. The second, and owning the log's lines ahead, were within the noise. |
| Expiring writes in a link's input share one reading of the clock | Write nodes took 2.66 µs against 3.07, in one local pair. |

In local pairs with 1,024 shards at 400,000 a second and the data in memory, the first six rows took the write nodes from
5.18 to 4.44 µs, the backups from 2.12 to 1.94, and the p99 from 31 to 25 ms. That was one pair, and included a cheaper
`RANGE`. Three more, of all rows and the same day's work on gateways and reads, ran under a load of 130. Write nodes took
4.15, 4.03 and 3.92 µs against 4.80, 4.42 and 4.53, and backups 1.80, 1.64 and 1.74 against 2.03, 1.90 and 1.92.

## The cost of a write on the write nodes

These are nanoseconds before the changes, with 256 shards at 750,000 a second, in the run of the long hold below. The
limits are the prototype's, or reasoned.

| Phase | Measured | Limit | What stands between |
|---|---|---|---|
| Loops: kernel | 680 | 440 | A send for each peer in nearly every turn, mostly for reads |
| Log threads | 325 | 130 | Syncs that are not shared |
| LZ4 | 300 | 160 | Small batches, read from a cold cache |
| Copies | 230 | 100 | Each goes to a cold line |
| Hand-offs | 205 | 205 | |
| Index, and the directory of tags | 160 | 110 | A cache miss for each |
| Parsing, deciding, receipts, replies, reads and scans | 1,860 | 770 | No function has over 60 |

## What failed

| Idea | Outcome |
|---|---|
| An LZ4 encoder that enters every position and probes every eighth | 20 to 45% faster, for 5 to 18% more bytes. Clearing the table gains much of that for nothing. |
| No LZ4 in the log | Write nodes changed by -103 ± 50 and 34 ± 87 ns, and backups by about -140 ± 90, for three quarters more bytes on every link and disk. |
| Indexing large batches late; rests of 0.6 and 1.5 ms; flushing 1.5 ms after the beat | None was shown to gain. |

Those and the figures with ± come from runs in which each change was switched at random every 192 ms. The method gives
every change the same noise, but these runs overloaded their machine, whose disk stalled. So they say nothing of latency.

Sorting every flush by its followers made three simulated tests fail: two of slow nodes, and a wide scan during a resize.
They pass now that small flushes keep their order, which gain nothing by the sort. The order was not the cause:
[each fails with some seeds in either order](trying-the-write-path.md), and did before.

## What is left

- **Long holds miss the p99.** In 37 s at 750,000 a second, most seconds after the first had 26 to 55 ms, and two had
  about 150. In a run of 45 s on a noisier machine, the worst seconds had log syncs of 30 to 70 ms in bursts. All nodes
  shared that disk with hand-offs and merges, but [those were not the cause](slow-seconds.md).
- **Two million writes a second on 16 cores** was not held. Seven write nodes took 1.95 million for 8 s, with a backlog.
- **4,096 shards** were not timed again. Their loops were full at 400,000 a second.
- **`INCR`** takes 4.2 µs on the write nodes, of which a third is its way through the shard's queue.
- **A value of 16 KB** takes 77 µs there: 19 in LZ4, and about 30 in the kernel.
