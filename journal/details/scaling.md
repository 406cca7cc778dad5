# Scaling

Area: speed. Kind: figures. State: as of 016d6a7b.

The runs on this page are of release 0.1.0, with a load of mostly plain `SET`s and no `IFNEWER`.

A write costs no more on 200 machines than on 12. On 113 server cores Tercet holds 2 million writes/s through faults, with a
p99 of 27 ms at best. **No real cluster of more than 200 machines has been shown to work:** 1,000 could not be had, and
[786 did not stay available](#beyond-200-machines). [sizing.md](sizing.md) turns the costs into machines, and the [journal](../scaling-of-0.1.0.md) has that release's goals and other runs.

![Scaling](images/scaling.png)

`benchmarks/scaling_plot.py` draws this from `benchmarks/results`.

## Real machines

Virtual AMD EPYC machines, which differ in speed by up to a factor of 2. Their traffic passes through tunnels, with a round
trip of 1.5 to 4 ms. The tunnels take more CPU than the nodes do, and a machine that uses up its cores is stopped for 15 to
20 ms at a time. Each column or row is one run. Settings are `debt_limit_bytes=1GiB`, `hand_off_after=10s`, `top_bytes=128MiB`
and `memtable_bytes=64MiB`; the last two are 48 and 24 MiB where nodes share a machine.

### From 12 to 200 machines

The same machines, of one core each, ran first as 16 clusters of 12 and then as one cluster, at commit 39ba0dc. That had three
control machines of two cores. The load is `tercet bench --ops set --parts-by-slot --tick 2ms` on the `state` mix, with 10,000
writes/s and 50,000 keys for each write node. Every key was read back from all three copies, and no answer was wrong.
A frozen owner's pause includes up to 250 ms for which [the generator waits](load-generator.md#errors) before it abandons the node.

| Machines, with those of the load | 12, range of 16 clusters | 200 | 200, crowded and idle |
|---|---|---|---|
| Write, merge and backup nodes | 4, 2, 4 | 72, 36, 72 | 576, 72, 432 |
| Shards | 64 | 1,024 | 4,096 |
| Until healthy | 1.4 to 1.9 s | 4.3 s | 6.7 s |
| Writes/s, over 20 s | 40,000 | 720,000 | |
| Writes for each core-second of the servers | 44,400 to 49,700; 46,900 in all | 49,600 | |
| p99 | 21 to 34 ms | 24 ms | |
| Owner killed: longest pause | 61 to 114 ms | 78 and 130 ms | |
| Owner frozen: longest pause | 870 to 943 ms | 643 and 886 ms | |
| Leading controller, % of a core | 0.3 to 0.5 | 2.5; 6 in faults | 9; 19 at the start |
| A new controller takes over | | 3.0 s | 3.4 s |
| etcd writes in half a minute with no fault | | 0 | 0 |
| New clients that fetch the slot map from one node | | 3,000 of 23 kB, in 1.8 s | 2,000 of 218 kB, in 8.3 s |
| Slowest `PING` to that node meanwhile | | 55 ms | 17 ms |
| Scan across shards: the first, and the median of ten more | | 451, 119 ms | 1,164, 516 ms |
| Slowest `PING` to its node meanwhile | | 52 ms | 78 ms |
| Writers' p99 before and during those scans | | 26, 24 ms | |

`benchmarks/stalls.py slot-maps HOST PORT` measures the slot maps, which a node [sends in turn](direct-clients.md#limits-of-a-node), and
`stalls.py scans HOST PORT` the scans. Neither got a node found down. Just after the crowded cluster started, four nodes of one
machine were found down for 0.2 s with no fault.

A [scan across shards](scans.md) asks every owner three or four times, and a node that has not coordinated one for a minute first opens
two links to each. In a large cluster, send such scans to the same few nodes, and keep them rare.

### Two million writes a second

These runs are of earlier commits, from 1b4c42b to f682982. The load is `tercet bench --parts-by-slot --surge scattered` on the
`state` mix, with 5 to 30 million keys and a `--tick` of 2 to 5 ms, which counts as latency. Bold figures miss a goal.

| Machines (server cores, nodes) | Traffic | Writes/s | p50 | p99 | Writes for each core-second |
|---|---|---|---|---|---|
| 12 (29, 10) | Default `--ops` | 150,000 | 8 ms | 15 ms | 39,000 |
| | Its surge, 35 s | 495,000 | 12 ms | 28 ms | 96,000 |
| 42 (113, 35) | No `DEL`, `--sets-apart` | 606,000 | 9 ms | 18 ms | 39,000 |
| | Its surge, 120 s, with 1.0 to 1.5 GiB of debt | 1,999,000 | 12 ms | **27 ms** | 106,000 |
| | Default `--ops`, surge, 15 s | 1,999,000 | 20 ms | **65 ms** | 93,000 |
| 168 (164, 456) | Default `--ops`, `--sets-apart` | 607,000 | 47 ms | **150 ms** | 22,000 |
| | Its surge, 20 s | 1,999,000 | 69 ms | **287 ms** | 60,000 |

One unusually slow write machine was left out of the 42. What sets p99:

- **Commands that read hold up the replies behind them on their connection.** `DEL` is one. Where p99 matters, send plain
  writes on connections of their own.
- **Packets.** Three nodes on one core spend it on packets, whatever the rate. Use few busy nodes.
- **The slowest machine.** It gets an equal share, and its slots fall behind. Replace it. A connection holds at most 8,192
  commands in flight, so give a busy node several.

In these surges a lost write machine paused slots for up to 0.9 s on 12 machines, **1.2 s** on 42 and **2.2 s** on 168. No answer was wrong.

### Doubling one role

One-core machines under a closed loop. The nodes were added in the middle of the run, and no other role changed.

| Bottleneck | Write, merge and backup machines | Load | Before | After | Gain |
|---|---|---|---|---|---|
| Write nodes | 4 to 8, 8, 24 | `SET` | 712,000/s | 1,421,000/s | 2.0 |
| Merge nodes | 16, 1 to 2, 24 | `SET`, with `debt_limit_bytes=48MiB` | 671,000/s | 1,055,000/s | 1.6 |
| Backups | 4, 2, 4 to 8 | `GET` after `READONLY LOCAL` | 1,368,000/s | 2,377,000/s | 1.7 |

Those reads asked no owner, which holds only for reads through a gateway.

### Beyond 200 machines

786 machines, with 2,250 nodes, were the most that could be had. At commit f682982 they gave no wrong answer, but the map filled
the leader's link, and it kept losing its lease. The surge reached 1.91 million writes/s, and slots paused for up to 21 s.

That commit lacks the [bound on the map in flight](control.md#reports-and-the-map), and the present code has not run on more than 200
machines. Every node is sent every change of the map, so the leader's link bounds how fast a large cluster starts or grows.
[The journal](../scaling.md) has the larger runs, and what they found.

## Simulated: 1,000 machines

```sh
make && ninja -C build/release tercet_fleet
build/release/tests/tercet_fleet --seed 2   # 5 minutes and 12 GB; --machines, --shards and --lost-at-once make it smaller
```

The production code runs with four nodes a machine, under a checked workload. Ten machines lose power, one a second and
for 3 s each, and then a twentieth of all at once, for 8 s. Times are simulated, and charge nothing for CPU.

From 20 machines to 1,000, a failover took 0.61 to 0.65 s, a node's peers and idle messages did not grow, and no answer was wrong.

## Running on a list of hosts

The hosts need ssh, bash and Python 3.10. `deploy/cluster.sh` runs `deploy/host.sh` on each, and the top of each lists its
commands. They are for trials: nothing restarts a process, and etcd has no TLS. For production, see the
[runbook](../../docs/runbook.md).

```sh
cat > hosts <<END
10.0.0.5  control
10.0.0.11 write 4    # four nodes
10.0.0.12 write 4
10.0.0.21 merge 2
10.0.0.31 backup 4
10.0.0.32 backup 4
10.0.0.41 load       # through a gateway on that host
END
on() { deploy/cluster.sh --hosts hosts --home /opt/tercet --data /srv/tercet "$@"; }
on install bin secrets    # bin/tercet, bin/etcd, secrets/secret, secrets/password
on up 256 --set cache_bytes=1GiB    # creates the cluster too, unless a host has data or logs of an earlier start
on tercet status
on load surge 60 --meters 600k --rate 600k --surge scattered --duration 2m --parts-by-slot --sets-apart
on fetch results
benchmarks/fleet_summary.py bin/tercet results surge before=0-30 surge=30-90
on down
```
