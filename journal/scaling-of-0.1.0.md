# Release 0.1.0 against its goals of scale

Area: speed. Kind: figures. State: of its time.

[The manual](details/scaling.md) has the main runs, and describes the machines.

## Goals

| Goal | Result | What stands in the way |
|---|---|---|
| 1,000 simulated machines, through failures | Met | |
| 300 processes; an idle node under 30 MB and 1% of a core | Met | |
| Writes for each core on 200 machines, 80% of those on 12 | Met: 106% | |
| 600,000 writes/s with a p99 of 25 ms, on 128 cores | Met, with `SET`s on connections of their own and no `DEL` | |
| 2 million writes/s, likewise | The rate and flat debt are met. **p99 is missed** | Replies that wait behind reads, and hosts that stop a busy machine |
| Right answers through faults at peak | Met on 12, 42 and 168 machines | |
| Each role scales alone | Met: 1.6 to 2.0 times | |
| The surge and faults on 1,000 machines | **Missed** | The machines; and on 786, the leader's link |
| Serves in 60 s; a leader under half a core; takeover in 5 s; no idle etcd writes | Met on 200 machines. **The first two were missed on 786** | The leader's link |
| That leader's half a core with 4,000 stand-in nodes | Met when idle. **Missed** while machines keep joining | Every node is sent every change |
| Failover within twice its time on 12 machines | Met on 200. **Missed on 168**, at 2 million writes/s | CPU, with three busy nodes on each core |
| A node's peers and idle messages do not grow | Met | |
| Thousands of clients that fetch the slot map stall no node | Met | |

## Faults in a surge

Faults came one after another, in a surge with the default `--ops`. A power cut drops buffered writes that were not synced
(direct ones, as the log's are, survive it), and the processes start again 2 s later. Every key was read back from three
copies, and `tercet check` passed a history from each run.

| Longest pause of a slot's writes | 12 machines, 330,000/s | 42, 2 million/s | 168, 2 million/s |
|---|---|---|---|
| No fault | 0.04 s | 0.19 s | 0.74 s |
| Power cut of a write machine | 0.69 s | **1.0 s** | **2.2 s** |
| A write machine cut off | 0.89 s | **1.2 s** | **2.1 s** |
| A merge machine paused for 30 s | 0.05 s | 0.24 s | 1.3 s |
| A backup's disk wiped | 0.07 s | 0.24 s | 0.71 s |
| A write and a merge machine added | 0.09 s | 1.2 s (the slow machine) | 1.2 s |

## On one machine

Four cores of an AMD EPYC virtual machine, with data in memory, at commit 01a5d6f. `benchmarks/sizes.py` runs real nodes.
Idle, 300 of them take nearly half of those cores, so the last column's times show a shortage of CPU.

| Nodes | 10 | 50 | 200 | 300 |
|---|---|---|---|---|
| Idle node: most memory | 13 MB | 13 MB | 13 MB | 13 MB |
| Idle node: % of a core, mean and most | 0.6, 0.7 | 0.6, 0.96 | 0.6, 0.7 | 0.6, 0.7 |
| Owner killed, and frozen: worse pause of two | 40, 861 ms | 55, 908 ms | 127, 973 ms | 363, 1,517 ms |
| Slowest `PING` while 3,000 clients fetch the slot map | 32 ms | 26 ms | 36 ms | 38 ms |
| Scan across shards: p50, and CPU of all servers | 5, 12 ms | 11, 13 ms | 145, 160 ms | 582, 224 ms |
| Writers' p99, without and with 5 such scans a second | 2, 2 ms | 2, 3 ms | 4, 43 ms | 8, 565 ms |

`benchmarks/controller_load.sh` runs three controllers and etcd members under stand-in nodes, which speak the real protocol and
store nothing. With 4,000 nodes and 4,096 shards, in three runs, every shard served after 11 to 14 s, etcd took no idle writes,
and a takeover took 2.9 to 3.3 s. The leader used 33 to 38% of a core, and **53 to 57%** while a machine joined each second.

## Simulated fleets

| Machines | Shards | Peers of a node, mean and most | The same after the faults | Idle messages a node and second | Failover after a power cut |
|---|---|---|---|---|---|
| 20 | 64 | 4.8, 6 | 5.7, 12 | 74 | 615 ms |
| 50 | 256 | 4.8, 6 | 5.5, 15 | 68 | 612 ms |
| 200 | 1,024 | 4.8, 6 | 4.9, 11 | 58 | 645 ms |
| 1,000 | 4,096 | 4.8, 6 | 4.9, 14 | 56 | 621 ms |

With 50 of 1,000 machines lost at once, 19 shards lost two of their three log members. They refused until the machines
returned, status named the nodes that each waited for, and all other shards served. The cluster was healthy 15 s later, and no answer was wrong.
These runs name no zones, and are from before copies were [spread](details/control.md#placement), which gives a node up to four more peers on average.

## Debt

The manual has [the method](details/resizing.md#method) of this run and the next.

| | Goal | Measured |
|---|---|---|
| Offered against drained | 2 times | 2.7 (64,000 writes/s drained) |
| Absorb, slow, refuse | In that order | Slows after 36 s, refuses after 39 s |
| Each second against the mean, from the first refusal | Within 20% | -20% to +16%, barely met. The rate drifts in waves of one to two minutes |
| Read p99 against calm | 3 times | 1.4 at owners (5.1 ms), 1.4 at backups (4.3 ms) |
| Peak debt of a write node | 256 MiB | 211 MiB |
| Peak log of a write node | 1,536 MiB | 1,105 MiB |
| Peak memory of a write node, merge node, backup, in each half of the surge | Level | 180, 178; 127, 113; 151, 164 MiB |
| Peak deep files of the merge node, likewise | Level | 1,327, 1,098 MiB |
| Status says to add merge nodes | Throughout | Throughout |
| A second merge node raises the rate by 30% | 10 s | 1 s; it lacked 239 MiB at its first hand-off |
| Two merge nodes against one | 1.8 times | 2.10 |
| Debt with six | Normal | 127 MiB within 40 s; 135 when calm |
| Errors | `-OVERLOADED`, `-MOVED` | `-OVERLOADED` only |

## Backup catch-up

| | Goal | The only backup | One of two |
|---|---|---|---|
| Copied | 20 GB | 20.2 GB in 22 s, 908 MB/s | 20.2 GB in 24 s, 843 MB/s |
| Spare bandwidth of the disk, by `dd` | 70% of it | 270 MB/s | 300 MB/s |
| Live throughput | 95% | 100% | 100% |
| Write p99 against calm, over the whole copy | 1.5 times | 1.29 (8.4 to 10.9 ms) | 1.20 (9.1 to 10.9 ms) |
| Write p99 in the second of the kill | | 29 ms | 69 ms |
| Shards answered when asked directly, and whole by status, halfway | The whole ones | 32, 34 | 31, 30 |
| Longest that answers trail status | | 0.6 s | 0.2 s |
| Time left by status, and in fact, at 25%, 50% and 75% | | 13 and 14 s; 8 and 10; 5 and 6 | 14 and 16 s; 8 and 13; 5 and 8 |
| A write node added meanwhile carries 90% of its share | 10 s | 3.7 s | 2.7 s |
| Copied with both restarts | No new start | 19.6 GB in 36 s | 19.7 GB in 32 s |

No answer came from a half-built shard, and the only error was `-MOVED`.

Spare bandwidth is what one `dd` wrote just before, less the live load's writes. **It is rough**: the copies ran at three times it,
and `dd` got 310 to 1,370 MB/s from this disk within an hour. Against the best of those, the copies had 68% and 65%, ramp included.
The time left follows the recent rate. It is too short for one of two backups, whose copy slowed to under half near its end.

The p99 of the second replacement is higher, with two seconds near 200 ms: the added write node shares a core with the load
generator, and its log shares the backup's disk. With every node on the one disk (`--pair-gigabytes 6`, no `--other-dir`, the cap at
1 GiB/s), the calm p99 is already 68 ms, and a copy at 495 MB/s, 67% of the spare bandwidth, takes it to 94 ms.
