# Benchmarks

Area: speed. Kind: figures. State: as of 016d6a7b.

On the [rollout mix](load-generator.md#traffic), Tercet makes 1.8 times as many durable writes per core-second as Valkey 9.1.0 through a gateway, and 2.7 times with direct clients. Those figures are for 64 shards. With the 1,024 that a deployment gets by default, the first is 1.3.
**It misses its goals of 2.3 and 3 times.** Other figures are in [Failover](failover.md), [Scaling](scaling.md) and [Resizing](resizing.md).

## Method

```sh
make
compare() {
  benchmarks/compare.py --dir /srv/scratch --up='--write 3 --merge 1 --backup 2 --set memtable_bytes=4GiB' --no-read-back "$@"
}
compare --scale 0.4 --seconds 20 --cases rollout --stores tercet valkey
compare --scale 0.4 --seconds 20 --cases rollout --stores tercet --gateway
compare --scale 0.4 --seconds 20 --cases rollout --stores tercet --gateway --shards 1024
compare --scale 0.2 --seconds 12 --short-seconds 2 --cases rollout-600k five-reads unpipelined get-hot --stores tercet
compare --scale 0.2 --seconds 12 --cases rollout-600k --stores tercet --shards 4096
compare --scale 0.2 --seconds 10 --cases state expiring --stores tercet
```

- **Hardware.** An idle guest has 32 AMD EPYC vCPUs, 125 GiB and one virtual disk that all servers share. Servers have 16 cores and the load the rest. Guests differ, so compare figures only within a table.
- **Stores.** Each acknowledges a write only after two syncs. Tercet has default settings but for about 4 GiB of memtables, 64 shards, three write nodes, one merge node and two backups. More nodes cost more for each write: with four, two and four it makes about a tenth fewer.
  Valkey has six pairs of a primary and a replica, and [an easier mix](load-generator.md#other-stores): `SET` for `IFNEWER`, `MGET` for meter scans, and no `RANGE`.
- **Data.** A scale of 0.4 is 10 million keys of the [*state* mix](load-generator.md#data), all loaded first. The operating system's cache has room for every store's files.
- **Checks.** The generator checks every answer.
- **CPU** is that of every server process, with merging, the controller, etcd and any gateway.
- **Runs.** Each table shows all three runs. The programs take turns, and a run of a mix follows a warm-up of half its length. The runs are short, and only those of the first table have much deep merging.

The journal has the figures of [0.2.0](../figures-of-0.2.0.md), and those of [0.1.0](../figures-of-0.1.0.md) for Kvrocks, larger values, TLS and the other commands.

## The rollout mix

The load is a closed loop, at the depth that [suits each store](../rollout-mix.md#giving-valkey-its-best), so p99 is mostly queueing. This version is commit 88e1510b. Release 0.3.0 ran on another guest, where Valkey made 85 to 95 thousand.

| | Through a gateway | The same, 1,024 shards | Direct clients | Valkey | Release 0.3.0, direct |
|---|---|---|---|---|---|
| Thousand writes per core-second | 159, 171, 163 | 114, 122, 118 | 252, 244, 241 | 92, 88, 90 | 146, 150, 150 |
| Thousand writes a second | 965, 993, 995 | 684, 727, 689 | 1,161, 1,033, 1,096 | 973, 932, 928 | 944, 753, 681 |
| Write p99, ms | 30, 39, 30 | 44, 40, 45 | 27, 59, 31 | 606, 606, 655 | 39, 109, 124 |
| `GET` p99, ms | 20, 19, 20 | 32, 30, 31 | 15, 15, 16 | 90, 87, 96 | 30, 28, 24 |
| `RANGE` p99, ms | 42, 37, 41 | 70, 60, 60 | 46, 39, 48 | | 84, 90, 79 |

A direct write costs 2.7 µs of CPU on the write nodes, 1.0 on the backups and 0.3 on the merge node.

### Disk and memory

These are medians of the same runs. Tercet [keeps recent writes in memory](memory.md) where the machine has room, which saves disk writes and CPU.

| | This version | Release 0.3.0 | Valkey |
|---|---|---|---|
| Bytes written for each user byte, all copies | 2.26 | 2.62 | 2.99 |
| Largest process, MiB | 3,504 | 535 | 683 |

## At a fixed rate

These are open loops of the same mix at 600,000 writes a second, on 5 million keys. They and the next table are from shortly before commit 2f3ed605. The rate was held and no request was refused.

| | 64 shards | 4,096 shards | Goal |
|---|---|---|---|
| Thousand writes per core-second | 160, 152, 152 | 124, 121, 124 | At most 1.3 times the CPU |
| Write p99, ms | 18, 21, 22 | 85, 158, 78 | 25 |
| `GET` p99, ms | 7.4, 9.0, 9.2 | 51, 101, 50 | 10 |
| `RANGE` p99, ms | 27, 25, 26 | 137, 307, 166 | 25 |

## Other loads

These have direct clients and 5 million keys. The last three rows, and the table above, were measured before [a fix](../bugs/WP1-replies-of-gets-escaped-the-limit.md) that counts the memory of `GET`'s replies.

| Load | Thousand requests per core-second |
|---|---|
| `SET` | 383, 392, 392 |
| `SET` with an expiry | 394, 396, 393 |
| `SET`, 4,000 connections, no pipelining | 39, 30, 42 |
| Five reads for each write, counting only the writes | 82, 81, 84 |
| `GET` of hot keys | 686, 545, 613 |

## The gateway

`benchmarks/gateway.py --dir /srv/scratch --runs 1 --seconds 8` ran three times on such a guest, at commit a3cd7cc. The gateway had four cores, and the 14 nodes had 20.

| | Three runs | Goal |
|---|---|---|
| The gateway's CPU for a pipelined `SET`, µs | 1.18, 1.18, 1.33 | At most 0.8: **missed** |
| Million `SET`s a second through one gateway | 1.38, 2.53, 2.18 | 2: missed in one run |
| The same without it | 2.74, 2.91, 2.10 | |
| Added to the median of a lone `SET`, ms | 0.10, 0.12, 0.10 | At most 0.2 |
| Added to the median of a lone `GET`, ms | 0.14, 0.14, 0.13 | At most 0.2 |

## Goals

| Goal | Result |
|---|---|
| Three times Valkey's writes per core-second, and 2.3 times through a gateway | **Missed.** Tercet's worst run against Valkey's best gives 2.6 and 1.7. |
| 2 million writes/s for ten minutes at a p99 of 25 ms; 600,000 for five minutes | The first is **missed:** seven write nodes with 1,024 shards [reached](../speed-step-by-step.md#a-second-round) 1.5, 1.5 and 2.0 million in short runs. The second was not run. |
| 4,096 shards take at most 1.3 times the CPU of 64 | Met in short runs, at 1.2 to 1.3, but their latency misses its goals. |
| `SET` with an expiry within 5% of `SET` | Met. |
| Twice Valkey with five reads for each write, and with no pipelining | Not timed beside Valkey on an idle machine. The first was at 1.1 times [on a busy one](../staged-reads.md). |
