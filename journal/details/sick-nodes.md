# Slow and sick nodes

Area: control. Kind: reference. State: as of 016d6a7b.

A node that is alive but can't work loses its duties to its peers. One that works slowly loses them only if clients suffer for it,
because a move pauses shards and loads other nodes. Status names the node and the cause either way.
[control.md](control.md#failure-detection) covers nodes that are down.

```
$ tercet status
DEGRADED: 64 of 64 shards serve, 64 fully copied
Trouble     write-1: its network link is slow (a round trip takes 81 ms, against 250 us for its peers). It gets no shards. ...
```

## What a node measures

Each node probes itself twice a second, and reports the delay that four of the last five readings reach. A spike or a single freeze
therefore never counts. `tercet status --json` gives these for each node:

| Figure | Meaning |
|---|---|
| `loop_delay_us` | How late timers run that are set for random times. A request waits as long in its socket |
| `loop_busy_percent` | The CPU time of its event loop, which tells a loop that works from one that gets no CPU |
| `link_delay_us` | The median round trip to five nodes on other machines, over the links that carry the log |
| `disk_delay_us` | A small write and sync of `node/probe`, on the log's thread |
| `client_wait_us` | The controller's estimate for its slowest requests: a round trip, the wait to be read, and `commit_p99_us`. Zero with no clients |

A node also watches every disk call that may block, except reads of the log.
Late pings are left out for up to 30 s after a record of over 1 MiB, since one such write fills a thin link for seconds.
A flooded link holds up the node's reports too. So when they stop and its neighbours still hear it, the leader has two other nodes ping it.

## What the controller concludes

| `ailment` | When | The node loses |
|---|---|---|
| `hung-disk` | A probe, or a read of any file, has waited for 2 s, and four times as long as is usual in the cluster. Any other call counts from its 13th second, since a large sync takes seconds on a busy disk | Every duty. A backup's files move after 20 s, unless they were the only second copy |
| `failing-disk` | Three probes of the log's disk or of the data disk have failed in a row; or reads, writes or syncs of tables and value files, saves of manifests, marks or other small files, or the looks at whether any of the log can be read, have failed in 6 of the last 20 half-seconds, until 5 s pass with no error. A node whose log can't be written stops instead | The same |
| `wrong-address` | It can't be reached at its `--advertise` | The same |
| `full-disk` | Only the [room for draining](#full-disks) is left | Its ownership and votes, and enough files to have room again |
| `slow-cpu`, `slow-link`, `slow-disk` | The delay is over 50 ms, and four times the median of its role. That of a link or a disk is also over twice the node's own loop's. The only node of a role is compared with all others, for 15 s | Reads of deep files, which go to other holders. Its ownership and votes only if it is [relieved](#when-a-slow-node-is-relieved) |
| `trailing-log` | A backup trails the commit position by seconds, says an owner whose own loop is not late; or it has applied the log over 2 s late for 10 s, and its backlog is not shrinking | Its votes, one backup at a time; in the second case, half of its files every 10 s |
| `slow-merges` | It has held hand-offs back for 3 s, or has not been able to fetch them from an owner that it hears | Half of its files every 10 s |

Files are dear to move. They leave a node that is behind only after another of its role has had room for 10 s with no copy under way.
A backup that is short of CPU also sheds them once its own readers have waited for 20 s.
A backup has 20 s after a start or an outage before its lag costs it files, and keeps them for as long as it gains on its backlog.
One that lacks most of its files, and gets none for 20 s while all other holders are sound, loses them as `slow-link`.

When a link breaks and one end is sick, was lately down, or answers late, that end loses the duties that depend on the link.
A sound owner at the other end keeps its shards, as long as they lose no vote by it.

## When a slow node is relieved

The nodes that take over shards are the next to run late, so a relief must gain more than it costs, and must not lead to another.
The controller goes down this table. The first row that holds is the node's `relief` in status, and its trouble says the same in words.

| `relief` | The node keeps its duties because |
|---|---|
| `busy` | Load may be the cause. It does over 1.1 times the work of its peers, it gained shards in the 30 s before, or its peers' loops are over 70% busy. That excuses no stalls of over 150 ms without CPU, and no link or disk that is as late. A gain alone excuses no delay of over 250 ms |
| `indispensable` | Less than half of its role would be left |
| `no-harm` | `client_wait_us` is under 100 ms, or neither four times its peers' nor 250 ms above it. A voter is charged with the time that owners' commits may wait for it |
| `not-its-fault` | Its delay is under a quarter of that wait, so its clients wait for something else, such as slow members |
| `too-brief` | The harm has not lasted: 10 s at 100 ms, 4 s at 160 ms, and 2 s from 225 ms on |
| `awaits-trial` | Another relief has yet to help. It has helped once the owners' waits have been lower, by half of that node's, for 5 s |
| `futile` | A relief has not helped within 30 s, so there is no other for five minutes |
| `relieved` | It does not. It loses all, or first half if less work may be all that its CPU needs |

A write node that has no shards, as after a stall that passed for a crash, gets none while its loop is late enough to harm clients.
The trial and the five minutes are kept in etcd, and a new leader takes every node to have just gained shards. None of this delays the rules for hung, failing and full disks.
Nodes of release 0.5.0 are judged too, but all lateness of their loops counts as stalls. A leader of that release still goes by its own rule, which acts on delays from 1.5 ms.

## Getting duties back

A node's `capacity`, and its `file_capacity` for merging and holding, is 0, 1/8, 1/4, 1/2 or 1 of a peer's share. It rises
a step for every 5 s in which the node is not slow, or 10 s for files, however busy the cluster is.

A node with half its CPU looks well once it is relieved. So before the step at which it last failed, it waits for 10 s, or a
minute for files, and four times as long after each relapse, up to 10 minutes. Such a node settles at the share that it can
carry, and tries the next one every 10 minutes. Restarting a node forgets its record.

A thin link is prompt too when it is idle, and even the smallest share would flood it with a copy of the log. So a node that has
lost everything to `slow-link` pads its pings with 8 ms of a peer's traffic, and gets nothing back until those are prompt, or for
10 minutes. Under load, a write node that was cut off is tried likewise for 5 s. A backup whose log trailed waits 45 s, since no probe shows whether it still would.

## Full disks

A deletion frees nothing until its shard has been merged. So a disk counts as full
while it still has room for that work, and **no write node takes more than the holders can store before they are full**.
It asks them for that room, and counts on its shards' share of it. A backup offers a third of its room, since it has each write three times for a moment.
A holder that is down counts with its last answer, and one that the write node has never heard sets no limit. As the room shrinks, hand-offs and merges come sooner and writes wait for them.

| Role | Counts as full when its free space is under |
|---|---|
| Write node | A tenth of the disk, or 2 GiB if that is less; plus room to flush one memtable, and what its log gains in 2 s |
| Merge node, backup | An eighth of the disk, or 2 GiB if that is less; plus a fifth of the rest, or twice `debt_limit_bytes` and two shards if that is less. The second part is never less than the tables of its largest shard, a backup's tops, and a sixteenth of the disk up to 1 GiB |

While writes wait for it, a holder must stay under that line for 1.5 s, since a merge may be about to give room back. A node is also full, whatever is free, when its log can't be written, or when files that it needs have [waited for room](deep.md#room-on-the-disk) for 2 s.

When full disks leave no merge node, or no second machine for new files or for the log, writes get `-OVERLOADED` at once. Reads go on, and
commands that only delete are still taken. Space comes back when a tenth of a shard is deleted, and either a disk is full or the
shard is then idle for twice `hand_off_after`; and otherwise when a third is. A full node that returns from an outage gets back the shards that no other could take.

| As a disk fills | The node |
|---|---|
| Its debt passes a quarter of what is free, or any disk stops its writes | Hands its tops over early |
| A backup's tops pass an eighth of what is free | Asks the owners to hand over early. If hand-offs then wait for room, it drops the tops that hold writes, and redirects their reads until the files arrive or it has room to replay the log |
| It is within two log segments of full | Keeps no spare segments, and empties those that are under an eighth live |
| Only the **log's room** is left: four segments, or a tenth of the disk if that is less | Writes no more deep files, but for the output of merges, which may use a quarter of that room |
| Half of that is left | Writes no more files of its tops, and offers the runs that it has one by one. It stores no more records of a log whose other two members are sound, as long as that log commits without it |
| A quarter of it is left | Says so in its acknowledgements. An owner that has so little takes only deletions, and those while its debt is under 256 KiB, each with at most 256 KiB of keys, and flushes every 4 ms. The same goes for shards that need such a member |
| No byte is left, as when another program fills the disk | Draws on its reserve, and then on its room for merges |

The **reserve** is 16 files in `reserve/`, which only take space: up to 16 MiB, or 8 KiB for each shard if that is more, and a tenth of the disk at most. The log may use up half of those that its process has found there, so
enough is left for the next start and its seals. The identity and the list of segments borrow one while they are replaced. The node makes
the files again once there is room. If a disk with no byte free is the only one that could keep a log's second copy, and its share of the reserve is gone, that log waits until there is room.
So do reads of the slots that were being written, and scans across slots.

A holder whose files take an eighth of its disk, or 2 GiB, also keeps room for merges in `node/merge-reserve`: the log's room, the tables of its largest shard, and up to 1 GiB for values, or half its free space.
That counts as free, and goes when deletions or merges need it, so deleting also frees a disk that another program has filled.

## Measured

Both tables are single trials of the rollout mix, with every answer checked. They ran on a 32-core AMD EPYC virtual machine
whose cores and one disk were shared with compilers, at a load average of 30 to 80. So a calm p99 is itself 20 to 60 ms, and
differences under a factor of two are noise. Each p99 is of writes: the median of those of single seconds.

```sh
benchmarks/slow_nodes.py --rate 15k --write 3 --hold 15 --bench='--meters=2k --threads=2' \
  --set debt_limit_bytes=16MiB --set top_bytes=2MiB --set memtable_bytes=2MiB merge-1:hung-disk merge-1:full-disk
```

The small debt limit makes a merge node that keeps its shards stop the writers within seconds.

| Disk | Of | Named after | Writes are back at 90% of their rate after |
|---|---|---|---|
| Hung | A write node | 2.8 s | 4 s |
| Hung | A merge node; a backup | 2.7 s | They never fell below |
| Read-only | A merge node | 2.1 s | The same |
| Read-only | A write node; a backup | It stops, and shows as down | The same |
| Full | A write node | 1.1 s | 2 s; some writes were refused in the first |
| Full | A merge node; a backup | 1.1 s | They never fell below |

```sh
benchmarks/slow_nodes.py --rate 40k --hold 14 --warmup 2 --bench='--meters=5k --threads=2' write-1:stutter write-1:stutter+write-2:delay
```

This has default settings, four write nodes, two merge nodes and two backups. The data fitted in memory, so these trials hardly read from holders.

| Fault | Named after | Relieved | Calm p99 | Worst second | p99 after 10 s |
|---|---|---|---|---|---|
| A write node runs 20 ms in every 270 | 3.3 s | Yes | 50 ms | 1,020 ms | 42 ms |
| Its round trips take 80 ms | 4.3 s | Yes | 44 ms | 540 ms | 59 ms |
| One stalls so, and another has the delay | 2.2 and 3.5 s | In turn | 40 ms | 1,480 ms | 40 ms from the 13th second |
| It runs 10 ms in every 20 | Never | No | 53 ms | 65 ms | 41 ms |
| Its syncs take 150 ms | 3.8 s | No | 41 ms | 113 ms | 62 ms |
| A merge node runs 20 ms in every 270 | 3.0 s | No | 38 ms | 139 ms | 42 ms |
| A backup does | 3.0 s | No | 42 ms | 57 ms | 42 ms |

## Limits

- A weak CPU is not relieved while its peers are over 70% busy, or while its input waits for under 50 ms in each turn of its loop, however long the queue behind that is.
- A stutter of under about 50 ms stays in clients' waits for as long as it lasts.
- A node that is cut off twice within 20 s, or from most of its peers but not all, is named `slow-link`, and gets its shards back by steps.
- A link that floods within a second may pass for an outage until 4 s after its node is back.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### A node is slow or sick

A node that runs but works badly would hold up all its shards. So status names it with the cause, and the controller may
move its work to other nodes.

| Cause | Meaning |
|---|---|
| `hung-disk`, `failing-disk` | Its disk does not answer, or returns errors. |
| `wrong-address` | It can't be reached at its `--advertise` address. |
| `slow-cpu`, `slow-link`, `slow-disk` | It is several times slower than the others of its role. |
| `trailing-log`, `slow-merges` | It can't keep up with the log, or with hand-offs. |
| `broken-link` | It can't reach another node of one of its shards. |

A node that can't work loses its duties at once. But moving shards loads the other nodes, so a slow one loses them only
if clients wait for it for over 100 ms, and load is not the cause. Its `relief` in `t status --json` says what was
decided:

| `relief` | The node keeps its duties because |
|---|---|
| `busy` | Its load may explain the delay. |
| `indispensable` | Less than half of its role would be left, or the others [have no room](../headroom.md). |
| `no-harm`, `too-brief` | Clients do not wait long, or have not done so for long. |
| `not-its-fault` | Its clients wait for something else. |
| `awaits-trial`, `futile` | Another node's relief has yet to help, or did not help. |
| `relieved` | It does not keep them. |

Mend the cause, or remove the node. Once it is well, it gets its work back in steps, which can take ten minutes after a
relapse.

A pipeline waits for the slowest owner, so a machine that is weak for most of 20 s loses all its shards and votes. This
befalls one machine in eight, and none if the rest would be over 90% busy. A merge node is only named. There are two
signs:

- Its hypervisor steals 40% of its CPU time (`stolen_percent`). Its work returns 30 s after that ends.
- Its write nodes are a little slow, and clients wait for over 100 ms. Only load shows that, so they get nothing back for
  4 minutes, then 16, then an hour. Restart them to end the wait.
