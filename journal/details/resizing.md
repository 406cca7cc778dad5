# Resizing

Area: speed. Kind: figures. State: as of 016d6a7b.

Starting a node adds it, and `tercet remove NAME` drains it. Both work under load, and clients see only redirections: `-MOVED`, or
[`-ASK`](direct-clients.md#fences) for a slot that has come back. The `Bottleneck` line of `tercet status` says which role to add.

| Role | A new node | What is copied |
|---|---|---|
| Write | Owns its share of the shards within seconds. Their owners [hand their tops over first](failover.md#what-keeps-the-other-slots-moving) | Only log that is not yet handed over |
| Merge | Takes its share of the hand-offs at once | Its shards' deep files, from the backups, in the background |
| Backup | Takes new log and files at once, and answers for each shard when that one is whole | Deep files, shard by shard, fewest copies first |

A node that is removed serves its log and files until others have them. See [control](control.md) for the choice of moves,
[debt](request-paths.md#debt) for the brake on writers, and [deep levels](deep.md) for hand-offs and copying.

A dead backup's files get their copies back soonest if you remove it first and add its replacement once the cluster is healthy, since many nodes then share the copying.
A replacement that joins first takes nearly all of it over its one link, though each file is then copied only once. `benchmarks/rebuild.py` times both.

## Method

```sh
scripts/install-packages.sh scenarios
benchmarks/scenarios.py --dir /srv/scratch --other-dir /dev/shm   # about 40 minutes, 16 cores, 50 GB of disk, 26 of memory
benchmarks/scenarios.py --redraw                                  # the figures and plots, from benchmarks/results/
```

Each scenario starts a local cluster of 64 shards, pins its nodes to the cores given for their role, and drives it with the
open-loop [load generator](load-generator.md), which checks every answer and reads back every copy. No run had a wrong
answer. The runs are of release 0.1.0, and the [journal](../scaling-of-0.1.0.md#debt) has more of them.

The figures are from ten cores of an AMD EPYC virtual machine with one virtual disk (ext4), while other work used its other cores.
Each is from one run, at commit 001e535 or earlier. **All data was in memory (`--dir /dev/shm/scratch`), except the backups' in a catch-up.**

| `--scenarios` | `--load-cores` | `--write-cores` | `--merge-cores` | `--backup-cores` | Other flags |
|---|---|---|---|---|---|
| `resize` | 0-1 | 2-4 | 5,6,6 | 7-9 | |
| `hot-meters` | 0-2 | 3-5 | 6-7 | 8-9 | |
| `debt` | 0-1 | 2-3 | 6,6,6,6,6,6 | 4-5 | `--merging-cores 7-9` |
| `slow-merger` | 0-1 | 2-3 | 6-8 | 4-5 | `--debt-rate 120000` |
| `catch-up` | 0-1 | 2,3,4,1 | 5,6,6 | 7-9 | `--dir` on the disk, `--other-dir /dev/shm` |
| `catch-up-pair` | 0-1 | 2,3,4,1 | 5,5,5 | 6-9 | The same |

## What clients feel

```sh
benchmarks/tails.py build/release/tercet stutter kill zone drain   # about three minutes, 32 cores
```

This offers nine write nodes half of what they can carry, or another `--share`, and prints one line for each event: also `join`, and `slow` for a node that all but stands.

| Figure | Meaning |
|---|---|
| p99, pause | The write p99 of the worst second, and the longest time for which a slot took no write |
| normal | The end of the last second that had an error, or a p99 more than 50 ms above the calm one |
| RANGE | The slowest scan across shards |
| pipelined/lone wait | The longest wait of a write in a pipeline, and of one that had a connection to itself |
| moved, epochs | Changes of a shard's owner, and of any part of its placement |
| heir | The most shards that any write node gained, against what it had |
| relieved | The nodes that lost a part of their share for being slow, and when |

## Adding and removing each role

`resize` offers 200,000 writes/s with reads, on 5 million keys. Each role goes from two nodes to three and back.

![Rate, p99 and debt while nodes are added and removed](images/resize.png)

| | Goal | Measured |
|---|---|---|
| A new write node carries 90% of its share | 10 s | 3.0 s, with no deep file moved |
| Errors | `-MOVED` only | `-MOVED` only |
| Removing a write node, a merge node, a backup | | 4.6 s, 2.1 s, 3.6 s |
| Longest pause of a slot: write node added, removed | 50 ms | 36, 42 ms (19 while nothing moves) |
| The same for a merge node, and for a backup | 50 ms | 29, 40 ms; 40, 31 ms |

**At 70% of peak load and as the worst of ten trials, the goal of 50 ms is not met for every role**: see
[pauses](failover.md#measured-pauses).

`hot-meters` adds four meters that take most of the writes of three write nodes, so one node must have two of them. The busiest
node goes from 22 shards to those two and stays there, and from 1.74 times the mean load to 1.49. The best split gives 1.42.
Status names the four meters.

## Compaction debt

In `debt`, two write nodes with a debt limit of 256 MiB are offered 170,000 writes/s for ten minutes. Then a second merge node is
added, and later four more. The merge nodes have no cap, and are short of CPU: a whole core would drain more than ten can offer, so
each node's merge threads share theirs with 43 busy loops. Readers have connections of their own, since replies come in order.

![Rate, p99, debt and disk through a ten-minute overload](images/debt.png)

Writes were slowed after 36 s and refused after 39 s, and the p99 of reads rose 1.4 times. A second merge node doubled the rate.

Writes that still succeed wait about 0.3 s while others are refused. Larger hand-offs are cheaper to merge, so merge nodes that can
just carry a load do so with the debt high. Three, with 1.2 times the offered rate between them, ended the refusals and left the debt
at 2.5 times its calm level.

`slow-merger` caps one of three merge nodes at 2 MiB/s. From 54 s on, when it begins to hold hand-offs back, it is relieved, from 21
shards to 3. No second falls below 99% of the offered rate.

### Disk use under debt

| On | At most | Why |
|---|---|---|
| A write node's log | 6 times `debt_limit_bytes`, and a few segments | It is live for one limit of its own and, with standbys spread evenly, one of other owners'. Where zones are uneven it can be two or more. The files are within [three times that](log.md#on-disk) |
| A write node's tops | One `debt_limit_bytes`, and the output of running merges | They count as debt |
| A merge node or backup | About 2.5 times its shards' live data, its [spares](deep.md#when-a-file-is-deleted), and the output of running merges | [Hand-offs stop](deep.md#holding-hand-offs-back) there, once the merge node has a shard's files |

So give a write node 8 times its debt limit, which is 64 GiB by default. On a smaller disk it refuses writes sooner.

## Backup catch-up

A backup is killed and replaced by an empty one, under 300,000 small writes/s on three write nodes. Then that is done again,
and on the way a write node is added, and the new backup and a source are restarted. The history is 16 KiB values.

![Rate, p99, debt and bytes to copy while the only backup is replaced twice](images/catch-up.png)

The copy of 20.2 GB ran at 843 to 908 MB/s. Writes kept their rate, and their p99 rose by 20 to 29%. No answer came from a half-built shard.

When the only backup is away for over 1.5 s, merge nodes stand in and copy one another's files. Leave them room for that.

### 30 TB

These times are worked out, not measured. They are for 30 TB of files, and machines that each copy at a steady rate.

| Machines filled at once | At the measured 843 MB/s | At the default cap of 2 GiB/s |
|---|---|---|
| 1 | 9.9 h | 3.9 h |
| 10 | 59 min | 23 min |
| 100 | 6 min | 2.3 min |

The first rate takes a disk like this one and 6.7 Gbit/s of spare network. The second takes an NVMe disk and a 25 Gbit/s link.
The cap also binds each source, so the times hold while there are at least as many sources as new backups. Losing one of 100
backup machines, with two copies of each shard, means 600 GB: 12 min for one replacement at the measured rate.
