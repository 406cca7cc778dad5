# One plan and one budget for moves

Area: control. Kind: decision. State: current.

## The problem

A change of 100 shards took 290 to 750 epochs in release 0.5.0. A drain sent shards to their standbys, the leveller spread them, and then standbys were levelled.
With [eight standbys](standbys.md), that last part ran eight shards at a time, so a join took 27 s to be healthy where it had taken 16.
Four things paced changes, each by its own rule: turns, a window for each owner, a limit on standbys, and lulls for scans.

## The plan

| Option | Outcome |
|---|---|
| Have each move choose its final standby, with no plan | Only reasoned. An owner's quota of standbys depends on shards that it has yet to get, and a drain would still pass through the standbys |
| A solver for all four duties | Only reasoned. A shard must change one holder at a time, so files gain nothing, and their rules depend on which copies are whole now |
| Run the old rules to their end on a copy of the model, and make only the difference | Chosen, for owners and standbys. A shard that changes anyway is moved first |

`tests/control/plan_test.cc` has real controllers and stand-in nodes, in three zones, with 1 MiB of log for each shard. Times are simulated.

| Write nodes, shards | Join: epochs for shards, s | Drain: epochs for shards, s |
|---|---|---|
| 9, 256 | 48 for 26, 0.7 | 49 for 26, 1.5 |
| 18, 256 | 26 for 14, 0.5 | 26 for 12, 1.3 |
| 30, 256 | 15 for 8, 0.4 | 18 for 8, 1.4 |
| 9, 1,024 | 195 for 108, 2.1 | 194 for 92, 2.6 |

Two for each shard is about the least, since a write node is also the standby of as many shards as it owns.
A backup takes 1.0 to 1.2. A merge node's join takes up to 1.8, and **its drain 2.3 to 2.5** where zones are as many as holders: its shards first go to a merge node of its own zone, those that are too many go on, and each of those displaces a backup.

**We expected the plan to make gathering needless, and it did not.** Without it, three of the four tests of [peers](locality.md) failed, and a zone that returned left owners four shards apart.

| Gathering | Most peers after short absences (limit 15) | After long ones (14) | Mean after growth (10) |
|---|---|---|---|
| None | 18 | 15 | 10.5 |
| Only of files | 18 | 16 | 10.5 |
| None, and standbys fill to their whole share | 16 | 15 | 10.3 |
| As before, inside the plan (chosen) | Passes | Passes | Passes |

**Evenness.** The fullest owner bounds the cluster, and a band of a tenth let a join leave it as full as before. An owner may now have its share and a twentieth, rounded up.
Rounding that twentieth down left no slack under 20 shards: a kill among 63 owners then moved 10 to 13 of 16 shards a second time, and the most peers rose to 31.

**Found on the way.** A backup that joined one of three zones got about four shards a second, and took 23 s for 85. It waited for the surplus of backups in other zones, which it could never take. That join now takes 2.7 s.

## The budget

`ChangeBudget` has all the rules. Changes at leisure share one place for every 16 shards, and at least 16. A place is held until the shard serves and its log is copied.
The places halve each second while the slowest owner's commit p99 is over twice what it was before the moves, down to an eighth. Its numbers were not tuned.

**That rule starved the cure for a surge.** It blamed the moves for any rise that came after they began, for as long as they lasted.
On stand-in nodes, four write nodes joined four with 256 shards, a log took 2 s to copy, and the p99 rose from 20 to 80 ms whatever moved. Two places were left, and the newcomers had their share after 126 s.
Now a p99 that is still high at an eighth of the places becomes the usual one, so they come back. That takes 20 s.
Moves that do slow commits by more than twice that new figure are halved again.

**Repairs queued for those places too,** whenever the shard's log was whole. On real processes, after all three backups were killed for 3 s, 218 shards regained a second copy at 3.5 a second.
On stand-in nodes, backups that returned took 70 s to be in all 256 shards. Of repairs, only a drain's now wait for a place, and that takes 0.8 s.
We first made the gain of a second holder urgent. That gained nothing there, and delayed the replacement of votes.

The turns of [pace](pace.md) and the bound for each owner stayed, as parts of it. A budget for the cluster alone would put all of a join on the one new node.
Lulls went, as scans now outlast changes of epoch.

## Plans that are interrupted

`Upheaval` deals eight events less than a second apart: joins, drains, a kill and a return, and new leaders. It has 6 to 18 write nodes, with and without zones.
In 120 seeds every drain ended, the owners ended even, and nothing moved afterwards, not even under another leader. Six seeds stay as tests.

A sweep of 400 seeds of the whole simulator had one failure, which is open: a record "committed before two zones had synced it", just after two `rezone` faults.
Its owner had started with the flag zone-2, but counted as in zone-1, as other nodes of its machine had it. It committed with a backup in zone-2. The checker goes by each process's flag, and saw one zone.
Both labels were the operator's, and two machines had the record. It shows with `tercet_sim --seeds 91290` at 873c92b8. The checker was wrong, since a machine is in the zone that most of its nodes were given. It now lets a machine whose nodes disagree be in either zone. With that change alone, the seed passes at that commit.

## Where a failover's pause goes

A [patch](patches/failover-trace.patch) logs each step on one clock. These are single local trials of `benchmarks/tails.py` at a load average of 100 to 150. Figures are the median heir's, in ms from the first sign of the fault.

| | Kill, 256 shards, 40,000 writes/s | Kill, 1,024 shards, 100,000 | Freeze, 1,024 shards, 100,000 |
|---|---|---|---|
| Found down | 1 | 1 | 202, after about 400 of silence |
| Proposal in etcd | 18 | 36 | 259 |
| Sealed | 21 | 40 | 263 |
| Opened and activated | 24 | 47 | 268 |
| Serving | 35 | 66 | 291 |
| The gateway has the new table | 46 | 75 | 289 |
| First write committed | 55 | 95 | 330 |
| The clients' longest pause | 93 | 160 | 1,993 |

We looked for a fixed wait to remove after a kill, and found none. The largest part is the first write to etcd. So nothing was changed, and the 325 ms that was measured at 544,000 writes a second has not been traced.
A freeze takes about 730 ms, of which 600 are `suspect_after` and a probe. In that trial clients then waited for seconds more, though every heir was committing. The load average had just risen by half, and we did not trace it.

With 256 shards and 30,000 writes a second, at a load average of about 40, once each:

| Event | Epochs for shards | Worst second's write p99, ms (calm) | Longest pause, ms |
|---|---|---|---|
| Join | 45 for 26 | 14 (9) | 23 |
| Drain | 58 for 29 | 13 (8) | 24 |
| Freeze | 65 | 606 (14) | 631 |

At a load average of 200 the same join had a worst second of 137 ms, and the drain of several seconds. Seconds before either event reached 483 and 926 ms, so those runs say little.

## A merge node that joins a cluster in debt

A pipelining client was once seen to fall to ten writes a second just after such a join. In the simulator, with a debt limit of 4 MiB and a merge node whose uplink carries 150 kB/s, a client that had 4,800 writes a second got none for 3 s, from 6 s after the join. It had such a second before the join too.
We suspected `Admission`, which forgets its drain rate whenever debt falls under 40% of the limit. A trace cleared it. One owner trimmed no log for almost 5 s, so its debt went from 25% of the limit to all of it.
The brake still allowed 170 kB/s or more throughout, and only the limit stopped writes. They went on with the first trim. Why nothing drained was not traced, and the thin uplink is the likely cause.

## Links

In the simulator, 385 nodes on as many machines had 10 peers each in placement, and 230 links each after 40 idle seconds. Each node asks all machines for the time in turn, and an idle link stayed for a minute or more.

| Option | |
|---|---|
| Ask a fixed few machines | Only reasoned. The time follows most of all machines, and that rule would have to be argued anew |
| Close every idle link sooner | Only reasoned. Scans and copies would dial again each time |
| A node with over 32 recent peers closes a link that has carried one question, after 7 s | Chosen: 42 links each |

That is `tercet_fleet --machines 385 --nodes-per-machine 1 --shards 1024 --idle-seconds 40`. The most on one node fell only from 403 to 258. We suspect the three machines that ask all others at the start.
Clusters of 35 to 100 machines ask more strangers each second, so they may have more links for each node than larger ones, and now dial up to six a second. That was not measured.
Every node still gets every change of the map.
