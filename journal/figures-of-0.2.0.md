# The figures of 0.2.0

Area: speed. Kind: figures. State: of its time.

The manual gave these until the write path was rebuilt. Release 0.3.0 trailed them by about 4%.

## Method

```sh
make
compare="benchmarks/compare.py --dir /srv/scratch --scale 0.4"
$compare --stores tercet valkey --cases rollout --seconds 44
$compare --stores tercet --cases rollout-600k --seconds 44
$compare --stores tercet-wide --cases rollout-2m --seconds 14
$compare --stores tercet-lean --cases state unpipelined get-hot get-deep scan --seconds 14
$compare --stores tercet --cases rollout --tercet OLD --bench build/release/tercet --bench-flags=--peer=tercet-0.1
```

- **Hardware.** Two guests, each with 32 AMD EPYC vCPUs, 125 GiB and one virtual disk that all servers share. Servers have 16 cores and the load
  the rest. Compare figures only within a guest.
- **Noise.** Guest A's host was busy: its vCPUs waited for 1 to 15% of each round. Guest B's waited for 2% of the first round, and at most 0.6% of the others.
- **Stores.** Each acknowledges a write only after two syncs. Tercet has four write nodes, two merge nodes and four backups. Valkey has six pairs
  of a primary and a replica, and [an easier mix](details/load-generator.md#other-stores): `SET` for `IFNEWER`, `MGET` for meter scans, and no `RANGE`.
- **Data.** 10 million keys of the [*state* mix](details/load-generator.md#data), all loaded first. The operating system's cache has room for every store's files.
- **Checks.** The generator checks every answer. After each of 0.2.0's closed-loop rollout runs, it also read back every key.
- **CPU** is that of every server process, with merging, the controller and etcd.
- **Runs.** A figure is the median of three runs, and then their range. The stores take turns, and a run of a mix follows a warm-up of half its length.
  Tercet is at commit 199be4d on guest A, and 6bc75c6 on guest B. [The runs](../benchmarks/results/compare.txt) are kept.

Not measured since 0.1.0: Kvrocks, larger values, TLS, reads from backups alone and the other commands. [The journal](figures-of-0.1.0.md) has those figures.

## The rollout mix

The load is a closed loop, at the depth that [suits each store](rollout-mix.md#giving-valkey-its-best), so p99 is mostly queueing.
"Worst" is Tercet's worst run against the other's best.

| Guest | Store | Seconds | Thousand writes per core-second | Tercet's lead; worst | Thousand writes a second | Write p99, ms | `GET` p99, ms |
|---|---|---|---|---|---|---|---|
| B | **Tercet** | 44 | **165** (140-167) | | 1,078 (980-1,102) | 83 (72-93) | 21 (19-37) |
| B | Valkey | 20 | 100 (73.6-104) | **1.64x; 1.34x** | 965 (736-1,018) | 745 (655-991) | 119 (93-120) |
| B | The baseline, 672f99c | 20 | 59.0 (38.0-63.7) | 2.79x; 2.20x | 377 (209-406) | 406 (324-1,081) | 1,622 (1,081-4,194) |
| A | Tercet | 44 | 99.0 (90.1-104) | | 676 (637-787) | 92 (71-158) | 49 (47-57) |
| A | Valkey | 30 | 64.1 (59.6-67.3) | 1.54x; 1.34x | 668 (550-671) | 852 (770-942) | 105 (100-143) |
| A | Release 0.1.0, cff0c24 | 44 | 36.8 (35.9-38.4) | 2.69x; 2.35x | 259 (250-294) | 170 (154-197) | 96 (93-105) |

On guest B a write costs 3.66 µs of CPU on the write nodes, 1.90 on the backups and 0.48 on the merge nodes. Tercet uses under half of its 16 cores, as the
four write nodes' loops are full. No step dominates: [the owner's path](request-path-cost.md) mostly waits for memory, and every write passes through
[three tops](top-cost.md) and [three logs](flush-cost.md).

## At a fixed rate

These are open loops of the same mix, on guest B. The goals for p99 are 25 ms for writes and `RANGE`, and 10 ms for `GET` and meter scans.

| Offered | Write nodes | Seconds | Thousand writes a second | Write p99, ms | `GET` | Meter scan | `RANGE` |
|---|---|---|---|---|---|---|---|
| 600,000 | 4 | 44 | 606 (605-617) | **860** (754-1,753) | 21 (11-154) | 21 (11-156) | 96 (35-475) |
| 2 million, in a surge | 8 | 14 | **1,019** (938-1,682) | Unbounded | 101 (95-199) | 102 (94-205) | 360 (348-836) |

At 600,000 no request was refused, but the writes' p99 was at least 754 ms, even in the run with a quiet host. These runs were not traced. [An earlier stall of that size](rollout-mix.md#how-the-figure-moved)
was the shared disk holding up the log during hand-offs. Those still come in waves; one run of 66 s on a third guest had a p99 of 38 ms. At 2 million the cluster fell so far behind that 3 to 12 million requests in each run were never started. Merging had
hardly begun, and no run of ten minutes was made.

Single runs on a quiet machine, at commit 0674ba5, gave these:

| Load | Result |
|---|---|
| 600,000 writes/s, with a contiguous surge and 98 `RANGE`s a second | The p99 was 15.2 ms for writes, 6.5 for `GET` and `PREFIX`, and 21.2 for `RANGE`. None was refused. |
| 400,000 writes/s on five write nodes, with 4,096 shards against 64 | 10.90 cores against 7.71, and a write p99 of 62 ms against 12.4. |
| 10,000 writes/s on the default local cluster | 0.80 cores, and a p99 of 5.95 ms. |

## Plain writes and reads

These ran on guest A for 4 to 14 s each, with two nodes of each role, one backup copy and small memory budgets. Reads go to owners.

| Thousand requests per core-second | Tercet | Release 0.1.0 | Ratio of medians |
|---|---|---|---|
| `SET` | 149 (143-163) | 159 (151-167) | 0.93 |
| `SET`, 4,000 connections, no pipelining | 22.1 (16.3-22.4) | 24.3 (18.3-24.7) | 0.91 |
| `GET` of hot keys | 75.1 (64.3-107) | 131 (70.0-132) | 0.57 |
| `GET` of deep keys | 63.8 (59.9-68.1) | 82.6 (72.3-94.2) | 0.77 |
| Meter scans | 7.90 (7.66-7.92) | 9.32 (6.52-10.8) | 0.85 |

Every median is below that of 0.1.0. The host was noisy and most ranges overlap, but those of deep keys do not. In Tercet's third run, slots changed owner
during the unpipelined case and both `GET` cases, whose lowest figures are from that run.

On an idle third guest, with runs of 3 to 6 s, the gaps are smaller. Plain `SET` costs no more there, but its peak rate is 15% lower.

| Thousand requests per core-second | Tercet | Release 0.1.0 | Ratio of medians |
|---|---|---|---|
| `SET` | 248 (231-256) | 236 (234-238) | 1.05 |
| `GET` of hot keys | 160 (160-163) | 176 (145-181) | 0.91 |
| `GET` of deep keys | 107 (90.8-111) | 106 (102-106) | 1.02 |

## Disk and memory

| Load | Bytes written for each user byte, all copies | The same for 0.1.0 | Largest process, MiB |
|---|---|---|---|
| The rollout mix, closed loop, guest A | 2.54 (2.41-2.66) | 3.83 (3.59-4.00) | 435 (432-439) |
| The rollout mix at 600,000 a second | 3.31 (2.96-3.33) | | 505 (483-546) |
| The rollout mix, overloaded at 2 million | 3.70 (3.08-3.72) | | 605 (594-618) |
| Plain `SET`, with small budgets | 4.01 (4.00-4.08) | 3.94 (3.94-3.96) | 166 (164-166) |

Under plain `SET`s, one copy's deep files averaged 1.38 (1.36-1.38) times the live data as compressed, and peaked at 1.43.
[Memory](details/memory.md) gives a node's limit, and [Sizing](details/sizing.md#memory-worked-out) works it out for 2 billion keys.

## Goals

| Goal | Result |
|---|---|
| Twice Valkey's writes per core-second | **Missed.** No run reached twice that of the Valkey run beside it. |
| 2 million writes/s for ten minutes, within the goals for p99 | **Missed**, in both rate and latency. |
| A third fewer disk bytes than 0.1.0 | **Missed** for plain `SET`. The rollout mix meets it at the median only, and at unequal rates. [The three logs](flush-cost.md#disk-bytes-the-goal-of-a-third-fewer-was-missed) are no smaller. |
| Plain `SET`, reads and unpipelined clients no worse than 0.1.0 | **Missed** on guest A. On the idle guest, missed for hot keys and for the peak rate of `SET`. |
| A `RANGE` p99 of 25 ms under load | **Missed** in these runs, and met in the single one. |
| `IFNEWER` at 1.3 times the CPU of `SET`; scans that don't slow writers; scans behind deletes; a lone request's latency | Not part of these runs. See [version ceilings](version-ceilings.md), [the cut](scan-cut.md), [dead ranges](dead-ranges.md) and [the request path](request-path-cost.md). |

## The fixes of 0.4.0 against 0.3.0

```sh
benchmarks/compare.py --dir /srv/scratch --scale 0.2 --stores tercet --cases rollout --seconds 16 --runs 1 --no-read-back
```

The programs took turns at this command, on an idle guest with 32 AMD EPYC vCPUs, 16 of them for the servers. With `--gateway`, a gateway shares those cores, and its CPU counts. Every run is shown.

| The rollout mix | Release 0.3.0 (9f8b2b7) | This version (a3cd7cc), direct | Through a gateway |
|---|---|---|---|
| Thousand writes per core-second | 184, 160, 174 | 177, 150, 171 | 129, 123, 129 |
| Thousand writes a second | 1,241, 1,067, 1,176 | 1,199, 1,050, 1,167 | 1,061, 1,035, 1,058 |
| Write p99, ms | 29, 48, 30 | 30, 35, 31 | 28, 28, 30 |
| `RANGE` p99, ms | 57, 81, 67 | 71, 94, 78 | 48, 51, 48 |
| Largest process, MiB | 442, 436, 437 | 414, 415, 422 | 425, 436, 425 |

