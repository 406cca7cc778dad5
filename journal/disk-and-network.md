# Disk and network: how to issue I/O, and what to compress

Area: speed. Kind: decision. State: current.

## Method

`benchmarks/variants.sh` at c5c43a4, on an idle guest with 32 AMD EPYC vCPUs whose disk wrote 1.7 to 2.2 GiB/s. Each run is
a fresh cluster with one backup copy, about 190 MB of data and budgets of 16 to 32 MiB, measured for 8 s. The load is open:
100,000 writes a second of *state*, 25,000 of *history* and 2,000 of *large*.

The rate is fixed because a first try in a closed loop, on a disk of 300 to 500 MB/s, measured only that disk. The price is
that fixed costs, mostly syncs, weigh far more than at full load, so the figures are good only against each other. The
build of that commit ran twice and each variant once. Its two runs differ by up to 7%, so less than that means nothing.

## Numbers

Writes per core-second; p99 in ms; disk bytes per user byte, all copies together.

| | *state* | *history* | *large* |
|---|---|---|---|
| epoll and threads, a direct log; blocks and large values compressed | 87,700-94,000; 6.7-6.9; 4.7-5.0 | 13,100; 5.6-5.7; 3.3 | 1,500-1,510; 5.8-6.8; 3.3 |
| [io_uring](patches/io-uring.patch) for sockets and the log | 91,200; 6.5; 4.9 | 12,400; 6.8; 3.3 | 1,420; 5.9; 3.4 |
| [A buffered log](patches/buffered-log.patch) | 99,300; 6.5; 97 | 13,600; 5.8; 14.5 | 1,470; 5.2; 18.8 |
| [No compression](patches/no-compression.patch) | 95,100; 6.7; 6.1 | 12,400; 6.3; 6.1 | 1,400; 6.2; 6.7 |
| Batches of small writes compressed too, once, at the owner | 94,000; 6.6; 3.2 | 13,000; 6.8; 3.2 | 1,530; 5.9; 3.4 |

## Decisions

- **epoll and threads.** io_uring gained nothing: batching already leaves few system calls for each write. It would add a
  library, 500 lines and a need for Linux 6.1. Thousands of unpipelined connections, where it might gain, were not compared.
- **A direct log.** The buffered one's CPU is undecided: 99,300 here, but 87,000 against 89,500 in an earlier run. The
  kernel charged it 4 to 20 times the disk bytes. That is probably because each small append dirties a whole large folio,
  and may overstate what reached the device; we did not read the device's counters.
- **Compress.** Without it the CPU is no lower, the disk takes up to twice the bytes, and the deep files are 1.8 to 2.5
  times the size. These values halve; ones that don't compress were not measured.
- **Compress small batches too.** A third fewer disk bytes on *state*, for no CPU that we could see. In a closed loop at
  ec1bbc6, on a shared disk, it took 2.07 and 1.93 million writes a second against 1.31 and 1.23, at 299,000 to 309,000 for each
  core-second on both sides (alternating runs of 12 s). The disk was the limit there, so it became the
  product's behaviour. The other side is [a patch](patches/uncompressed-log.patch).

`MALLOC_CONF=thp:always,oversize_threshold:0` gave 262,000 writes per core-second against 257,000, and 227 MiB in the largest
process against 207 (*state*, closed loop, one run each). It was not adopted.

## The highest rate on one disk

Open-loop `SET`s of *state* on 20 to 40 million keys, one backup copy, 256 MiB tops, at commits from a80b185 to dfbcc7c. `fio` wrote
1.4 GB/s to this disk for 45 s. It is mounted with `discard`. One run each, and other work used other cores.

| Rate | Server cores | Length | p99 | Note |
|---|---|---|---|---|
| 1 million | 9, shared with compilers | 30 to 40 s | 740 to 2,300 ms | The log threads stalled for only 1.4 s in all: it measured the neighbours |
| 1 million | 7 | 40 s | 16 ms | 520 to 990 MB/s on the device |
| 1.5 and 2 million | 10 | 35 s | Fell behind | 1.1 and 1.3 million were taken. The device spent up to 4.6 s a second on discards, and wrote 800 to 990 MB/s |
| 1 million | 10 | 10 minutes | 770 ms | Half the seconds were over 25 ms. Discards passed 1 s a second in about a quarter of the samples |
| 600,000 | 7 shared; 4 | 10 minutes | 1,510; 650 ms | Both were short of CPU in the merge waves, so they say little of the disk |

Six runs at 2 million on an idle guest (1.3 to 2.0 GB/s by `dd`) gave no figures: our summary script failed on a second without a p99,
which each run had.

A write costs the device about 780 bytes: 370 in three logs, and the rest in two copies of the deep levels. We concluded that 2 million
needs all that such a disk has. That was wrong: the mean fitted, and the trouble was in when the bytes came and in what else the disk did.

### What reached 2 million

Another guest of the same kind, whose disk wrote 1.8 to 2.2 GB/s by `fio` and serves one request at a time: 14,000 synced writes of 64 KiB
a second leave it only 0.9 GB/s. We sampled `/sys/block/*/stat` each second beside the generator's timeline. Four write nodes, two merge
nodes and two backups ran on 10 to 12 cores. One run each, of 40 to 60 s, with the other 16 cores busy.

| Step | Rate | Device, MB/s | Discarded, MB/s | p99 |
|---|---|---|---|---|
| Before (744ca77) | 1.2 million | 610 between waves, 2,000 in them | 0, and 2,100 in a wave | 56 ms |
| Before, with 6 write nodes and 3 backups | 1.5 million | 750 to 2,080 | Up to 1,900 | 672 ms |
| One bound on a merge node's garbage (0753bca) | 1.4 million | 1,000 to 1,270 | 600 | Unknown: the generator fell behind |
| And one piece of write-back at a time (cd8dae6) | 1.4 million | 1,000 to 1,180 | 600 | 20 ms |
| And spare files (1fc3a73) | 1.4 million | 1,000 to 1,280 | 5 to 120 | 11 ms |
| The same, for ten minutes | 2 million | 1,570 to 1,585 | 8 | 17.7 ms |

- **Waves.** Under even load every shard reached half garbage at once, and all were merged in 5 s out of each 17. Our plan was a random phase for
  each shard's first merge. A bound on the node's sum is simpler and better: it makes its own phases, keeps them after any disturbance, and
  [merges less](deep-space.md#one-bound-for-a-node). One wave remains, after a bulk load.
- **The queue.** Writers started write-back each MiB but never waited for it, so a merge could queue bytes as fast as it made them. Now each waits for
  its last piece. The generator's fault hides how much this step gave alone. I/O priorities were not tried: they act only on requests that wait in the
  kernel, and this device takes 256 at once.
- **Discards** were outstanding for 0.15 to 0.2 s of each second, and for over 1 s in a wave. A mount without `discard` would avoid them, but
  that is not ours to choose, and the blocks would still be freed and allocated. Writing over deleted files also reuses their cached pages: the
  merge nodes' CPU fell from 1.33 to 1.09 cores, in runs whose other roles differed by 9 to 17%.
- **A trap in the spares.** If the rename away from the old name is not synced first, a power cut can bring that name back over another table's
  bytes. The folder is synced before a spare is offered, and `Spares.APowerCutNever…` holds that.
- **The generator** was the next limit, and looked like the servers' fault: one of its four threads fell a second behind. Two fifths of its time went on
  cache misses in its table of keys, which now lies in huge pages.

**We then lost it again, and nearly did not notice.** To keep the deep files' peak under 1.5, the spares were cut from a tenth to a sixteenth, with no new run at this
rate. Ten minutes at 0b117c2 had a p99 of 33.8 ms and a p99.9 of 60. We blamed the new write-back of the top's files. One run each, of 50 s, on one guest:

| Build | Discarded, MB/s | p99 | p99.9 |
|---|---|---|---|
| 1fc3a73, with spares up to a tenth | 21 | 18.2 ms | 27 ms |
| A sixteenth (two runs) | 58 | 23.6, 26.6 ms | 52 ms |
| A sixteenth, and no write-back of the top | 80 | 42 ms | 77 ms |
| A tenth (kept) | 34 | 17.4 ms | 26 ms |
| A seventh | 40 | 19.7 ms | 31 ms |

Ten minutes with the tenth, at efb2651 on the same guest, were then far worse: a p99 of 754 ms. The run began just after a large build tree was deleted, and the generator
was up to 1.5 s behind for 45 s. A minute at 18 ms followed, and then five in which a typical second's p99 was 27 to 96 ms. It was neither traced nor repeated. The guest had written
several terabytes by then, and its other benchmarks were a fifth to a third slower than two hours before, so we suspect its host. That is a guess.

Not built: leaving the third copy of the log unwritten while the other two are well. It would save a sixth of the bytes, but a standby's death
could then not be ridden out without a pause.

Not adopted: writing all of the top's files back at once ([pauses](pauses.md#what-is-left)); AVX2 checksums, which are 1.7 to 2.8 times as fast
on bytes in cache but need a dispatcher that Debian's static xxHash lacks, for at most 4% of the CPU of *large*.

## System calls under the rollout mix

One profile at 200,000 writes a second, of two write nodes and two backups on a busy machine, at 649a4b1. Shares of a write node's CPU:

| Call | Share |
|---|---|
| Sending, which on loopback includes the receiver's TCP and its wake-up | 17% |
| The log's writes and syncs | 7% |
| Receiving | 6% |
| `epoll_wait` | 4% |
| Waking workers, and their sleeping | 1.2% |
| Timers and the clock | 0.5% |

We had suspected the workers' semaphores and the loop's alarm, and they are not worth changing. The cost is that of each packet, so it falls
only with fewer and longer turns of the loop.
