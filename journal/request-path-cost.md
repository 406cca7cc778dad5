# What a write costs on its owner, and what was tried

Area: speed. Kind: decision. State: current.

## Method

The machine was busy (load 40 to 90 on 32 virtual cores), and the same build gave from 110,000 to 270,000 writes for each core-second
at different times. So two clusters ran **side by side** on the same cores, each with two write nodes, one merge node and two backups,
on the rollout mix in a closed loop (32 connections, 600 deep, 60,000 to 100,000 meters), for 7 or 8 measured seconds. Two runs of
the same setting then differed by 1 to 3%, once by 6%. Runs this short do almost no heavy merging. Figures are for all roles together.

## The roofline

An `IFNEWER` of 190 bytes must be copied from the socket, parsed, hashed twice, checked against one cache line, encoded, compressed, checksummed,
sent three times, copied to the memtable and indexed. LZ4 is 0.25 µs of that, the copies and sends about 0.3, and two misses that prefetching hides
about 0.1 each: a little under 1 µs on the owner's loop. 2 million writes a second on four write nodes allow 2 µs.

The loop took about 3.5 µs on the busy machine, 45% of all CPU. By one profile with call graphs, at 7.7 µs in all:

| On the owner's loop | Share of all CPU |
|---|---|
| Sending: replies and small frames; records | 4.2%; 2.3% |
| Parsing, dispatch, encoding and the queue | about 7% |
| Deciding: the top; the uncommitted batches | about 3%; 2.2% |
| Applying, indexing and noting versions and tags | about 5% |
| LZ4 | 3.6% |
| Reads and lookups | about 6% |
| The log's bookkeeping | about 5% |
| Receiving | 2.1% |

No step is large, and nearly all of each is waiting for memory.

## What each change gained

| Change | Gain by itself | Kept |
|---|---|---|
| Huge pages for the heap | 12% (112,000 to 125,000), for 3% more resident memory | Yes. An earlier trial on reads had shown nothing, so we nearly did not try. |
| Resting 1 ms between turns of the loop | 12% and 14% (198,000 to 225,000); 6% and 8% in an open loop of 250,000 a second | Yes, in a stream only |
| Resting 2 ms, not 1 | 4%; 10% and 15% in the open loop, where the median read went from 6.6 to 8.3 ms | No. A backup's read takes up to five turns, and the goal for its p99 is 10 ms. It is the one constant `kStreamGap`. |
| Up to 12 ms for a flush, not 4 | 6% (126,000 to 134,000) | Only while the last flush is uncommitted, so a node that keeps up adds no latency |
| Deciding 256 arrivals at a time, not 64 | 3% (134,000 to 139,000) | Yes |
| Reading 128 KiB of a connection in a turn, not 32 | 1%, and a worse tail for reads | No |
| Link-time optimisation | -1% and 6% in two runs | No. It would slow every build. |
| One index of a shard's uncommitted writes, not one for each batch | Not timed alone. A search no longer costs a probe for each batch in flight, which was dozens. | Yes |
| A slot's CRC four bytes at a step | From 0.48% to 0.17% of a profile | Yes |

Against 0.1.0, side by side, before the last three kept changes to pacing: plain `SET` 263,000 against 243,000; hot `GET` 161,000 against 151,000; a lone
write 2.5 ms against 2.7, and a lone read 0.53 ms against 0.50. With all of them, `IFNEWER` with rising versions gave
306,000 beside 362,000 for `SET`, so 1.18 times the CPU, on data that fitted in memory.

## When may the loop rest?

A rest costs each hop up to a millisecond, which would cut a client that waits for each reply to a fraction of its rate. So the loop rests only after a flush of
256 writes, or on a backup that applies as many. Clients that wait for replies fill the loop before they reach that rate, and a full loop never rests.
The first trial, on owners only and before the other changes, gave 2%, and we nearly dropped the idea: the owners' loops were then almost full,
and we had left out the backups, which mostly sleep and wake.
A flag in the log's frames was considered for backups, but write nodes would then keep each other resting.

## What is left

- The owner walks each batch four times: for the uncommitted index, the recent versions, the memtable's index and the directory of tags. Noting versions
  at the append would let most writes skip the first and save the second, about 3% together.
- With 2,048 shards on two write nodes nearly every write is a record of its own, and the request path is under a tenth of the cost.
- A hot `GET` costs about 5 µs here, a fifth of it in the kernel, with no function above 4%.

## What huge pages cost in memory

"3% more resident memory" held for the rollout mix, and not for tiny writes. `test_memtables_of_tiny_writes` went past its bound of 229 MiB: peaks were 195 to 239 MiB with huge
pages, and 167 to 211 without. A shorter decay of free pages (203 to 238) and a looser fit of extents (195 to 239) did not help. The cause was older: a 32 MiB memtable of 12-byte
entries has a million keys, and its sort grows two arrays of 32 bytes a key, whose discarded copies leave holes that a huge page keeps resident. A memtable is now also flushed at
250,000 keys, which ordinary values never reach. The peaks are 130 to 160 MiB (six runs).
