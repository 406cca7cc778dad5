# Pauses in failover and resizing

Area: speed. Kind: figures. State: as of 016d6a7b.

A failure or a planned move makes some slots wait while their shards [change epoch](log.md#epochs). Requests wait or get
`-MOVED`; those in flight on a node that dies have an unknown outcome.

## Measured pauses

```sh
flags="--server-cores 0-15 --load-cores 16-21 --probe-cores 22-23 --write 6"
benchmarks/failover.py $flags --peak                               # 1,740,000 writes/s
benchmarks/failover.py $flags --rate 1220k --settle 1 --hold 2.5 -- --connections 48
```

The script needs root or unprivileged user namespaces. `--dir` names the disk to measure.

Default settings, six write nodes, two merge nodes, two backups, a controller and etcd share 16 cores of an AMD EPYC virtual
machine and its one disk (ext4 with `discard`). Light work ran on eight other cores. The load is 70% of their closed-loop peak, with
reads on top. A pause is the longest time between two successes of a probe in any shard, and includes its 5 ms interval. The probe also
scans across shards. Every answer was right. Every standby also owns shards, so its rows are for the other shards. The goal for
reads is 100 ms more than for writes. All rows are from one run of release 0.1.0 (commit 0b117c2), whose load was 88% plain `SET`s.

| Event | Writes: worst | Writes: median | Reads: worst | Goal | Trials that met it |
|---|---|---|---|---|---|
| No fault | 69 ms | 21 ms | 48 ms | | 9 of 10 within 50 ms |
| Owner killed | 105 ms | 73 ms | 136 ms | 250 ms | 10 of 10 |
| Owner frozen | 682 ms | 642 ms | 850 ms | 1000 ms | 10 of 10 |
| Owner cut off | 656 ms | 646 ms | 1132 ms | 1000 ms | 9 of 10: **reads missed** once |
| Standby killed | 190 ms | 94 ms | 195 ms | 50 ms | 1 of 10: **missed** |
| Standby frozen | 341 ms | 162 ms | 311 ms | 50 ms | 0 of 10: **missed** |
| Standby cut off | 454 ms | 297 ms | 439 ms | 50 ms | 0 of 10: **missed** |
| Backup killed | 44 ms | 24 ms | 31 ms | 50 ms | 10 of 10 |
| Backup frozen | 94 ms | 44 ms | 55 ms | 50 ms | 8 of 10: **missed** |
| Merge node killed | 56 ms | 27 ms | 97 ms | 50 ms | 8 of 10: **missed** |
| Merge node frozen | 104 ms | 32 ms | 151 ms | 50 ms | 8 of 10: **missed** |
| Controller killed | 51 ms | 28 ms | 29 ms | 50 ms | 9 of 10: **missed** |
| Controller frozen | 31 ms | 21 ms | 26 ms | 50 ms | 10 of 10 |
| Write node added | 154 ms | 44 ms | 820 ms | 50 ms | 6 of 10: **missed** |
| Write node removed | 85 ms | 46 ms | 134 ms | 50 ms | 5 of 10: **missed** |
| Merge node added | 46 ms | 34 ms | 42 ms | 50 ms | 10 of 10 |
| Merge node removed | 45 ms | 34 ms | 50 ms | 50 ms | 10 of 10 |
| Backup added | 69 ms | 42 ms | 45 ms | 50 ms | 9 of 10: **missed** |
| Backup removed | 57 ms | 32 ms | 56 ms | 50 ms | 9 of 10: **missed** |

**The goals for owners' writes are met, and those of 50 ms mostly are not,** as the worst of ten. For every role but a standby the
median meets them. The causes:

- A standby's shards each need an epoch change, which is a dozen turns of several loops. Two survivors have just taken over
  half as much load again, and each of their turns takes 5 to 10 ms.
- With a standby gone, every commit waits for a backup. Each of these two applies all the writes, and a turn of its loop takes up to
  60 ms when clients send their backlog. With five backups, two trials each of a standby killed and cut off gave 72 to 105 ms.
- Single trials of any kind, and of no fault, meet a stall of the shared disk or cores.

Thirty minutes of closed-loop mixed load, at 283,000 writes/s, caused no change of epoch (commit dfbcc7c; data in memory, on four
cores that other work shared).

## What a pause consists of

| Step | Takes |
|---|---|
| Noticing a killed owner, whose connections reset | A few milliseconds, once the kernel has freed its memory |
| Noticing a frozen or cut-off owner | 600 ms: `suspect_after`, and half as long again for a [probe](control.md#failure-detection) |
| The epoch change: three syncs and a write to etcd | About 11 ms with calm loops, and 40 to 100 ms with full ones. If the owner stays it is only two syncs, which the table above predates |
| The first write | One sync |

A slot whose owner lives keeps committing on two members while a fault is noticed, and pauses only for the epoch change.
The controller [spreads those changes](control.md#pace) over a few seconds. A disk that stalls makes each of those syncs
wait, so an epoch change multiplies the stall.

## What keeps the other slots moving

Before a planned move, the old owner gets up to a second to hand the shard's top over, and serves meanwhile. That leaves almost no log to copy or replay.

After a failure or a stop, a new owner takes writes at once, and replays the log behind them. That takes a few seconds under
load, and longer on a busy disk. Meanwhile a backup answers its reads and [lends it a bound](top.md#deciding-ifnewer-without-reading) for `IFNEWER`, and scans across shards wait or are refused.

| Work | Limit |
|---|---|
| Replaying the log | As many bytes as arrive for the shard, and a quarter of a busy loop's time besides. Three shards at a time, or up to 24 with short logs. From 16 shards on, those whose log is on the node go through it together, 8 MiB at a time. |
| Copying older log to a new member | One piece of 1 MiB in a sync |
| Reading older log | The records and little around them, in four pieces of up to 256 KiB for each reader |
| Emptying sparse segments | 256 KiB in a sync |
| Removing spare segments | 64 MiB a second, and only those beyond twice the number in use |
| One connection's commands | 32 KiB in each turn of the loop, and [less among many](overload.md#the-door) |
| Sorting memtables for scans | Two threads |
| A scan across shards | It [puts off commits](scans.md#what-a-cut-does-to-writes) only once the shards that it reads have replayed |
| Worker threads | Niceness 5 for reads and flushes, 8 for merges and copies. None preempts the loop when it wakes. From Linux 6.12 on, the loop and the log's thread ask for a slice of 300 µs, so they get a core sooner. |

Give the log a disk that no other program writes to in bursts. Prefer a periodic `fstrim` to the mount option `discard`, with
which each removed file can hold up syncs for 20 to 50 ms.
