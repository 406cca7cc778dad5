# Disk and network: how to issue I/O, and what to compress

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

A write costs the device about 750 bytes: 390 in three logs, and the rest in two copies of the deep levels. So 2 million needs all that
this disk has, and we guessed wrongly that ordering the I/O would be enough. Two things showed that are ours to mend, and neither was built:

- **Merges come in waves.** Under even load all shards reach the garbage limit together, and at 600,000 writes/s the device swings between
  330 and 1,050 MB/s each minute. A different phase for each shard's first full merge should level that.
- **Deleted files are discarded,** and the stalls fall in those seconds. The log reuses its files; deep files could too. We did not try a
  mount without `discard`.

Not adopted: writing the top's files back early ([pauses](pauses.md#what-is-left)); AVX2 checksums, which are 1.7 to 2.8 times as fast
on bytes in cache but need a dispatcher that Debian's static xxHash lacks, for at most 4% of the CPU of *large*.
