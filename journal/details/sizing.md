# Sizing

Area: speed. Kind: figures. State: as of 016d6a7b.

How many machines hold 2 billion keys at 2 million writes/s. **Only the unit costs are measured.** The rest is worked out
from the first table, and no cluster of that size has been run. [scaling.md](scaling.md) has what was. That table is of plain `SET`s
on release 0.1.0, **with 8 shards**. The rollout mix on the 4,096 shards that this page advises took [five to eight times the CPU](#with-4096-shards).

## Unit costs (measured)

`benchmarks/unit_costs.sh` on 12 shared cores of an AMD EPYC virtual machine: two nodes of each role, 8 shards, open-loop
`SET`s for 20 s after 10 s of warm-up. Backups are two copies together. Each mix was run once, at commit 72630bb. Other work shared the cores,
and the CPU of `history` and `large` has differed by up to 70% between runs.

| [Mix](load-generator.md#data) | Writes/s | Bytes a write | CPU µs a write: write nodes | merge nodes | backups | Disk bytes for each byte written | Deep bytes a key, one copy |
|---|---|---|---|---|---|---|---|
| `state` | 200,000 | 194 | 2.5 | 0.9 | 2.0 | 5.6 | 125 |
| `history` | 10,000 | 3,490 | 68 | 9 | 52 | 4.7 | 8,739 |
| `large` | 2,500 | 16,402 | 140 | 37 | 117 | 4.4 | 10,247 |

On [42 real machines](scaling.md#two-million-writes-a-second), with reads, a `state` write cost the servers about twice as much CPU.
The cost does not rise [from 12 machines to 200](scaling.md#from-12-to-200-machines), so machines are taken to add up.
Values compress by half. A write costs several times more on a lightly loaded node, whose batches are small, so use few
busy nodes rather than many idle ones.

### With 4,096 shards

Each shard batches its own writes, so at a given rate more shards mean smaller batches, down to about one write each. These costs are for all
three roles together.

| Shards | Load | Cluster and machine | CPU µs a write |
|---|---|---|---|
| 8 | 200,000 `SET`s a second of `state` | As above | 5.4 |
| 64 | [Rollout mix](load-generator.md#traffic), 400,000 writes/s | Five write nodes on a quiet machine; [one run](../figures-of-0.2.0.md#at-a-fixed-rate), at commit 0674ba5 | 19 |
| 4,096 | The same | The same | 27 |
| 4,096 | Rollout mix, at most 85,000 writes/s | Release 0.2.0 with default settings: three write nodes, two merge nodes and three backups on eight cores, often shared with a second cluster | **25 to 45** |

The first and last rows differ in mix, rate and machine too, so only the middle two show what the shards alone cost. No run has had 4,096 shards at 2 million writes/s,
where batches would be larger.

## Machines (worked out)

A machine has 16 cores, 64 GB, a 4 TB SSD that sustains 1 GB/s of writes, and 25 Gbit/s. Half of each is planned for,
which leaves room for failures, copying and garbage. Disk writes divide 3:1:6 among write nodes, merge nodes and backups,
which is their count of copies of each byte in logs, tops and deep levels.

| At 2 million writes/s | `state` | `history` | `large` |
|---|---|---|---|
| Keys and values at rest | 0.4 TB | 30 TB | 33 TB |
| Deep files, one copy of three | 0.25 TB | 17 TB | 20 TB |
| Written by clients | 0.4 GB/s | 7 GB/s | 33 GB/s |
| Written to disks | 2.2 GB/s | 33 GB/s | 145 GB/s |
| Cores: write, merge, backup | 5, 2, 4 | 136, 18, 104 | 281, 74, 235 |
| **Write machines** | **3** (so that one can fail) | **20** (disk writes) | **88** (disk writes) |
| **Merge machines** | **2** (so that one can fail) | **9** (disk space) | **30** (disk writes) |
| **Backup machines** | **3** (disk writes) | **40** (disk writes) | **175** (disk writes) |

The backups' disk writes run out first in every mix. Add three small machines for etcd and the controllers.

A rollout is cheaper than the `history` column, as a surge adds only small writes: 600,000 writes/s of `history` and 1.4
million of `state` put 11 GB/s on the disks. That takes 7 write, 9 merge and 18 backup machines, and disk space then sets
the last two.

What this may understate:

- The cores are those of 8 shards. At 25 to 45 µs a write, `state` takes 50 to 90 cores in place of 11. That is 7 to 12 machines' planned share, so CPU may run out
  before disk writes do.
- The `state` run had shards of about the target's size, 375,000 keys against 488,000. The other two had shards a
  hundredth of it, and ran too briefly to reclaim much. Reclaiming value files adds disk writes on merge nodes and backups.
- Reads, scans, TLS and the network's own CPU are left out.
- An SSD wears out at a few drive writes a day. 0.5 GB/s is 11 a day, so a sustained rate needs more disks than a surge.

## Memory (worked out)

Only the directory of tags grows with the keys, and it takes at most half of `cache_bytes` more. [A node's memory](memory.md) follows from its settings. The map of 4,000 nodes
adds about 3 MB.

For fast scans across shards, the [directory](scans.md#the-directory) must hold every tag, and by default a write node has room for 1.4 million. For 40 million meters, give the
write nodes 8 GB of `cache_bytes` together.

A cold read takes one disk access if filters and indexes are cached. For one copy of 2 billion keys, filters take 3 GB
at 12 bits a key. Indexes take about 2 GB with `state` values, at 20 bytes for each block of 20 keys, and less with large
ones. With half as much again for overwritten keys, give the merge nodes 8 GB of `cache_bytes` together, and the backups
16 GB.

## Shards

Their number is fixed, short of a [switch to a new cluster](../../docs/archive.md#switch-sites). The default of 1,024 suits up to about 250 nodes of one role. Beyond that, choose a few for each write node: 4,096 for 1,000
machines, which makes a shard of the `history` mix 4 GB. Choose no more than that, since [many shards cost CPU](#with-4096-shards).
[No real cluster beyond 200 machines](scaling.md#beyond-200-machines) has been shown to work.

## Where it is slow

The figures are from a few runs on a busy machine. [Overload](overload.md) says what should happen.

| What happens | When | What helps |
|---|---|---|
| A failover delays writes for up to 1 s, or about 3 s with 4,096 shards, and some may get `-OVERLOADED` | The cluster runs at 80% of its capacity | Leave more slack |
| About a quarter of the capacity is served for 3 s. After several faults, an earlier build failed requests for 25 s past the surge | With 4,096 shards, nodes fail during a surge | Leave more slack, or create fewer shards |
| Adding a write node makes requests wait for up to 3 s, and its share takes 7 s or more to arrive | With 1,024 shards or more, the cluster is near its capacity | Add nodes early |
| Some writes take about 130 ms longer | A merge node or a backup freezes while the cluster is near its capacity | Leave more slack |
| The p99 of writes doubles, or worse | Many connections export or page across shards, above all with pages of many thousands of rows, or while the directory of tags is first built | Read from backups, or give those [users](../../docs/security.md#users) a scan rate |
| Requests through a gateway wait for up to 12 s | A gateway refuses nothing in the first 10 s of a surge | Allow for that in [timeouts](../../docs/clients.md#timeouts) |
| Many large scans run out of time together, and get `-OVERLOADED` | Their keys have been handed off | Run fewer at once, or give a `LIMIT` |
| A backup falls behind under load, and status is not healthy | It holds hundreds of shards, its cores are busy, and `hand_off_after` is 2 s | Keep the default |
| Scans slow the writes down | They wait for slow holders, and keep their memtables meanwhile | Mend the holders, or raise `memtable_bytes` |
| Seven write nodes don't hold 2 million writes a second | Each node's loop is 90% busy at that rate | Add write nodes |
| Each read costs about 25 µs of CPU | Many direct clients send a thin stream of reads | Pipeline them |
| Files are copied in vain | A machine with a merge node reboots. Unlike a backup's, its files start to move after 1.5 s. With zones, its substitute can displace a backup too | |
| Copies return only as fast as one link allows | A new or blank backup takes the whole share of a lost one | [Remove the old one first](resizing.md), and add the new one later |
| The disks write about 5.7 bytes for each byte of a value | Large values are overwritten at random | Raise `garbage_percent`. At 40 they write 4.7 |
| A cold `GET` takes 1.6 to 1.9 disk reads | Values are small, and the cache is a fiftieth of the data | Raise `cache_bytes` |
| Expired data stays on the disks for minutes | A shard whose keys expire steadily is merged early only once half has gone | Lower `hand_off_after`, or [purge](purge.md) |
| Writes that set a deadline are refused | The cluster has only two machines, and both clocks of the owner missed a pause. This follows from the code, and has not been run | Set its wall clock right |
| A restart with gigabytes of debt takes many seconds | The node reads its whole log, and reads wait while it replays what was in memory. One damaged block makes a shard replay all its debt | Lower `debt_limit_bytes`, or `memtable_bytes` |
| A purge moves one file at a time, and writes wait or are refused | A holder's disk is within one table or value file of counting as full | Add room first |
| `tercet snapshot create` keeps trying | Writes flow, and some owner takes over 80 ms to answer | Take it at a quieter time, or export a second with `--at` |
| The Redis exporter's count of keys lags | A write node has many millions of keys, and counts 100,000 a second | Read `INFO keycount` for the count's age, or use `DBSIZE` |

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### What a write costs

*History* was measured over [three turnovers of eight shards](../slice-of-0.6.0.md), and *state*
[on an early release](sizing.md). By a model, blocks that all expire cost a fifth less, and blocks
that are all overwritten at random a third more. `benchmarks/unit_costs.sh` measures your machines, and
[Benchmarks](../../docs/benchmarks.md#results) has the CPU of a write.

### From costs to machines

An [archive](../../docs/archive.md) takes the compressed log of all that it keeps, and copies of the data as bases. For this example
that is about 200 TB for one day, by arithmetic.

### What limits each role

**A write node is limited by its one event loop.** Run
[several on a large machine](../../docs/deployment.md#several-nodes-on-a-machine), and leave each enough slack to take its part of
a failed node's load. A write costs more on a lightly loaded node, whose batches are small, so prefer a few busy nodes
to many idle ones. Likewise, a gateway that many programs share costs less than one for each.

### Where it is slow

| What happens | What helps |
|---|---|
| Near capacity, a failover or a new write node delays requests for seconds. | Leave slack, and add nodes early. |
| Requests through a gateway wait for up to 12 s at the start of a surge, before any is refused. | Allow for that in [timeouts](../../docs/clients.md#timeouts). |
| Many exports, or large pages of scans across shards, slow the writes. | Send them to backups, or give their users a [scan rate](../../docs/security.md#users). |
| Replies keep their order, so a slow scan or a cold read holds up its connection. | Give scans connections of their own. |
| After a crash of all nodes, reads wait while large memtables are replayed. | Set `memtable_bytes=256MiB` on the write nodes, which costs a few percent of CPU. |
| A restart with gigabytes of debt takes many seconds. | Lower `debt_limit_bytes`. |
| Large values that are overwritten at random cause many disk writes. | Raise `garbage_percent`. |
| `tercet snapshot create` keeps trying while some owner takes over 80 ms to answer. | Take it at a quieter time, or export a second with `--at`. |
