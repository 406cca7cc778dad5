# Release 0.1.0 against its goals of scale

[The manual](../docs/scaling.md) has the main runs, and describes the machines.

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
