# The figures of release 0.1.0

Area: speed. Kind: figures. State: of its time.

These compared 0.1.0 with Valkey 9.1.0, Kvrocks 2.14.0 and the baseline, on plain writes with one backup copy and nobody reading. The commands
are those of that release, in which the store `tercet` was today's `tercet-lean`. [Benchmarks](details/benchmarks.md) has the current figures.

## Method

```sh
make && benchmarks/compare.py --dir /srv/scratch     # over an hour
benchmarks/compare.py --dir /srv/scratch --stores tercet --tercet OLD --bench build/release/tercet   # another build
```

- **Hardware.** Guests with 32 AMD EPYC vCPUs, 125 GiB and one virtual disk. Servers have 16 cores and the load the rest. Guests differ
  in speed by up to 1.8 times, so each comparison is made on one guest, with the stores taking turns.
- **Stores.** Each acknowledges a write only after two syncs. Tercet has two nodes of each role and
  `backup_copies=1`, as the peers keep two copies. A peer has six pairs of a primary and a replica.
- **Data.** About 4.5 GiB of each [mix](details/load-generator.md#data), all loaded first. A Tercet node has 128 MiB of memtables,
  64 MiB of cache and 256 MiB of top. The operating system's cache has room for every store's files.
- **Load.** A closed loop, at each store's own depth, so p99 is mostly queueing. The generator checks every answer.
- **CPU** is that of every server process, with merging, the controller and etcd.
- **Runs.** A figure is the median of three runs, and then their range. A mix runs for 30 s, in which Tercet overwrites its data two or
  three times; for Kvrocks it is 20 s. The other cases run for 4 to 12 s, after the writes. Tercet is at commit 7cb288d unless another is
  named. [The runs](../benchmarks/results/compare-0.1.0.txt) are kept.

"Worst" is Tercet's slowest run against the peer's fastest.

## Writes

| Thousand writes per core-second | Tercet | Valkey | Goal: 2x | Worst | Kvrocks |
|---|---|---|---|---|---|
| *state* | 245 (237-257) | 97.2 (89.7-101) | 2.52x | 2.33x | 7.05 (6.96-7.21) |
| *history*, with a surge's 3% of blocks | 89.7 (87.9-92.8) | 31.8 (31.5-32.6) | 2.83x | 2.69x | 6.2 (6.07-6.22) |
| *large* | 7.15 (6.83-7.38) | 2.82 (2.02-3.23) | 2.53x | 2.11x | 1.59 (1.55-1.68) |
| *state*, 4,000 connections, no pipelining | 44.2 (41-46.3) | 21 (20.3-22.5) | 2.10x | 1.83x | 4.8 (4.68-4.95) |

| Thousand writes a second; p99 in ms | Tercet | Valkey | Kvrocks |
|---|---|---|---|
| *state* | 1,410 (1,350-1,490); 29.4 | 690 (661-702); 172 | 89.6 (88.7-91.1); 274 |
| *history* | 378 (376-427); 125 | 208 (203-219); 2,820 | 76.1 (71.4-76.3); 438 |
| *large* | 28.3 (28.2-33.2); 37.4 | 15.6 (9.3-18.2); 573 | 13.7 (12-15.9); 262 |
| No pipelining | 108 (98.6-111); 86 | 134 (125-144); 76.8 | 64.7 (63.7-67.7); 180 |

Without pipelining the margin is within the noise, and Valkey's six primaries have a higher rate than Tercet's two write nodes.
Four write nodes take 199 (193-206) thousand, at the same cost. Tercet's debt ended within 39 MiB of where it began. Kvrocks lost
142 to 377 requests to broken or silent connections in each run of small writes, and its runs are too short for its own compactions.

Variants of *state*, at commit efb2651 on a faster guest, for 20 s:

| | Runs | Thousand writes per core-second | Share | Disk bytes for each user byte | Largest process, MiB |
|---|---|---|---|---|---|
| As above | 3 | 266 (264-313) |  | 4.0 | 168 |
| The default, two backup copies | 3 | 196 (191-207) | 74% | 5.2 | 200 |
| TLS on every connection | 3 | 228 (211-228) | 86% | 3.9 | 215 |
| A quarter of the data, budgets and shards | 3 | 252 (234-313) |  | 4.5 | 114 |
| The same with ten times its data, for 60 s | 3 | 224 (221-234) | 89% | 5.8 | 78 |

At ten times the data the goal is 80%, which is met at the median (71% at worst). With two backup copies the debt fell by up to 172 MiB in a run; *history* cost 22% and
*large* 29% of their writes per core, at commit 296f54e.

## Reads

Kvrocks scans with `MGET`, and its caches hold all the data. The hot keys are 5% of all, which is more than Tercet's caches hold.
Kvrocks uses all 16 cores and Tercet two to five, so Kvrocks has the higher rate in most rows.

| Thousand requests per core-second | Tercet | Kvrocks | Goal: 2x | Worst |
|---|---|---|---|---|
| Owners: hot keys | 120 (111-132) | 51.2 (50.6-51.9) | 2.35x | 2.15x |
| deep keys | 116 (111-126) | 49.1 (48.6-49.2) | 2.35x | 2.27x |
| absent keys | 328 (294-364) | 94 (93.6-99.7) | 3.49x | 2.95x |
| meter scans | 11.4 (10.5-12.7) | 3.54 (3.46-3.72) | 3.21x | 2.81x |
| Backups: hot keys | 144 (142-145) | 53.5 (51-55.7) | 2.70x | 2.54x |
| deep keys | 106 (105-126) | 48.7 (47.2-51.5) | 2.18x | 2.04x |
| absent keys | 388 (345-420) | 91.6 (87.4-102) | 4.24x | 3.40x |
| meter scans | 22.7 (9.7-26) | 3.42 (3.4-3.72) | 6.64x | 2.61x |

Reads cost several times more once a holder's filters and indexes outgrow its `cache_bytes`; [Sizing](details/sizing.md#memory-worked-out) says how much to give.

In an open-loop surge of 660,000 writes a second, 10,000 reads a second have connections of their own, since a read behind a
write waits for it. The goal is a p99 under 5 ms. **Owners miss it narrowly:** a read takes several turns of loops that are busy with
writes. On a faster guest, one run had 2.3 to 3.2 ms for all four.

| p99 in the surge, in ms | Owners | Backups |
|---|---|---|
| `GET` | 5.63 (4.99-6.02) | 3.97 (3.94-4.54) |
| Meter scan | 5.7 (4.93-6.4) | 4.16 (3.84-4.67) |

## Disk and memory

| Figure | Goal | Tercet |
|---|---|---|
| Bytes written for each user byte and copy: steady *history*, with its three logs | 2.5 or less | 1.82 (1.81-1.82) |
| The same for *state*; *large* | | 2.09 (2.07-2.11); 1.76 |
| One copy's deep files against the live data as compressed, as the mean of a run: *state* | 1.5 or less | 1.36 (1.35-1.36) |
| The same for *history* in a surge; *large* | 1.5 or less | 1.43 (1.4-1.46); 1.37 |
| The highest peak in any run | | 1.63 |
| The largest process in any run | 288 MiB and four times what is in flight | 234 MiB |

Deep files include merges under way and [spare files](details/deep.md), which may now take 4% more than in these runs; the next table has that.
The limit on memory is [a node's formula](details/memory.md) with these settings. [Sizing](details/sizing.md#memory-worked-out) works out the memory for 2 billion keys.

## Against the baseline

The baseline is commit 672f99c, from before any work on speed. These runs are of 20 s, on a guest of their own.

| | Baseline | Commit 01a5d6f |
|---|---|---|
| *state*: thousand writes per core-second | 169 (159-179) | 230 (227-243) |
| Its p99 in ms | 86 (60.4-94.2) | 39.9 (27.9-40.4) |
| Its bytes written for each user byte and copy | 3.29 (3.29-3.39) | 1.96 (1.9-1.97) |
| Its deep files against the live data: mean; peak | 1.39; 1.78 | 1.34; 1.55 |
| Steady *history*: thousand writes per core-second | 26.7 (26.4-28) | 31.7 (30.5-34.8) |
| Its deep files: mean; peak | 1.46; 1.61 | 1.4; 1.48 |
| No pipelining: thousand writes per core-second | 38.4 (33.7-40.1) | 43.7 (34-44.2) |
| Owners' hot keys: thousand reads per core-second | 61.2 (60.5-77.3) | 115 (111-125) |
| Their deep keys | 68 (64.6-71.4) | 122 (110-135) |

## Other commands

| Thousands | A second | Per core-second |
|---|---|---|
| Keys in `MSET`s of four | 1,180 (1,100-1,180) | 310 (282-313) |
| Keys in `MULTI`s of four | 812 (811-874) | 146 (142-150) |
| `INCR` | 289 (269-337) | 113 (103-132) |
| `DEL` of cold keys | 308 (306-365) | 72.6 (68.9-87.5) |
| `SET ... IFNEWER` of cold keys | 287 (255-298) | 60.8 (55.9-62.1) |
| `RANGE` over four meters, across shards | 0.632 (0.552-0.671) | 0.19 (0.167-0.212) |

One request at a time, with 2 million keys, at commit 296f54e: `benchmarks/commands.py --dir /srv/scratch --meters 40000`. The times include
redis-py, which is most of them for `SCAN` and for the `SET` of 16 MiB.

| ms: the median of a run, and the range of three | Data in the top | In the deep levels |
|---|---|---|
| `GET` | 0.37-0.40 | 0.45-0.49 |
| `SET`; `DEL`, `IFNEWER`, `INCR` or `MULTI` of a cold key | 0.86-0.95; 0.83-0.95 | 0.66-0.71; 0.68-0.91 |
| `PREFIX` behind 200,000 tombstones | 30-33 | 7.6-9.7 |
| `RANGE` across shards, 10 and 1,000 rows | 2.0-2.2; 8.7-9.3 | 3.7-6.0; 11.6-11.7 |
| `SCAN`, 20 pages of 1,000 | 36-43 | 41-49 |
| `GET` of 16 MiB | 12-16 | 22-29 |
| `SET` of 16 MiB | 304-325 | |
| Start-up, until every shard serves | 1,250-1,820 | 946-967 |

## Highest rate

Open-loop `SET`s of the *state* mix for ten minutes, on 42.5 million keys, with every server on one machine and its one virtual disk (ext4 with
`discard`, about 2 to 3 GB/s).

```sh
taskset -c 0-15 tercet local up --dir D --write 4 --merge 2 --backup 2 \
  --set backup_copies=1 --set memtable_bytes=128MiB --set cache_bytes=64MiB --set top_bytes=256MiB
taskset -c 16-23 tercet bench --dir D --ops set --meters 850000 --rate 2000k --warmup 20s --duration 600s --connections 24 --threads 6
```

| Commit | Writes/s | p50 | p99, goal 25 ms | p99.9, goal 100 ms | Cores used | Note |
|---|---|---|---|---|---|---|
| 1fc3a73 | 2 million | 7.7 ms | 17.7 ms | 25.1 ms | 7.7 | Another guest, with the servers on 11 cores |
| 0b117c2 | 2 million | 7.2 ms | **33.8 ms** | 59.9 ms | 7.1 | Fewer [spare files](details/deep.md), which has been undone |
| efb2651 | 2 million | 10 ms | **754 ms** | **1,470 ms** | 7.5 | The generator itself fell 1.5 s behind in the first 45 s |

Every run held the rate with flat debt, and every key was read back right. **The goal for latency was met in one run of three, and not on the latest code.**
After its first 45 s, the last run still had a p99 over 25 ms in half of its seconds; the cause is not known. The rate takes 1.6 GB/s, most of what the disk has, and the
stalls that were traced in other runs were the disk's. [The journal](disk-and-network.md#what-reached-2-million) has the shorter runs.
