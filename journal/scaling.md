# What grew with the cluster

Area: speed. Kind: decision. State: current.

The plan was the simulator at 1,000 machines, then 300 processes, then 12, 50, 200 and 1,000 real machines. Four requests
for about 12 machines were refused over 50 minutes, so most of the work was done on one busy machine. Then 12 could be
had, and 155 of the 200 asked for, with time for one run of each kind and none to tune. A second round had 12, 42, 168 and 786,
a third 535, whose records were lost, and the last 200.

## Found

| What | How it showed | Change | After |
|---|---|---|---|
| Each change of the map made every node walk all shards for its neighbours | 7% of the profile of the 4,000-node simulation | A node keeps the set of shards that name it | Gone from the top of the profile |
| Scans across shards asked every owner again and again while one was down | Reasoned from the code, when that simulation had not got through 14 s of failures in 7 minutes | A scan waits without asking while the map and its own link both say that an owner is down | 6 minutes for the whole run; but its scans were also made 64 times rarer, so the gain is not separated |
| A scan's questions were repeated after 10 ms, and its holds ended after 20 ms, however many owners there were | With 240 owners, 17,924 repeats and 539 expired holds in 12 s | Both get 0.25 ms for each owner | 5,372 repeats and no expired hold, of which there was only one |
| The controller searched trees of nodes a dozen times for each report | 42, 42 and 41% of a core at 4,000 nodes | A hash index beside the ordered map | 27 to 32%, on a machine whose other load varied |

## Wrong guesses

- Idle nodes were expected to pass 1% of a core, from heartbeats and the 50 ms tickers. Placement keeps a node to about 5
  peers, and they took 0.4 to 0.7%, so the tickers were left alone.
- The controller took 6.5% of a core at 300 real nodes, which would be 87% at 4,000. Much of that was waking up for each
  report, which a busier loop does less: it was 42%, with stand-in nodes.

## Not tried

- Each reply of the controller draws a pong. Dropping it would halve the leader's input, but changes when a link counts as
  dead, and the goal was met without.
- Passing a scan down a tree of nodes would spare its coordinator thousands of links.

## The load

A generator that talks to every write node sends less than one write a packet in a large cluster: at 2 million writes/s,
40 threads and 80 nodes make 0.6 a millisecond on each connection. That measures the clients' fan-out, so
`--parts-by-slot` gives each part one range of slots. This was reasoned, not compared.

## Where p99 comes from

On one-core machines p99 missed 25 ms at every rate. The second round began with four two-core write machines at 330,000
writes/s, 10 to 20 s a trial.

| Trial | p99 |
|---|---|
| Default mix, one connection from each of two threads to each owner | 89 to 524 ms |
| Eight or 32 times the connections | 62, 53 ms |
| `SET` alone | 17 to 19 ms, and 18 at 600,000/s |
| `SET` with `DEL`, with scans, with `GET` | 27, 33, 62 ms |
| Default mix, `SET`s on connections of their own | 39 to 46 ms |
| That, with sends on a connection at least 1 or 2 ms apart | 37, 44 ms, against 43 |
| That, with turns of the loop at least 0.5 or 1 ms apart | 45, 41 ms |
| Default mix on four-core write machines | 18 ms; 15 with `SET`s apart, and 17 with spaced sends too |

The first guess was that replies wait behind reads. That was true, but left 40 ms. The second was the count of packets, which
reads more than double. Spacing the sends ([patch](patches/spaced-sends.patch)) saved up to a third of them and no latency, so
it was dropped. What settled it was a one-byte echo beside the load: its own p99 went from 4 ms to 15 to 22 ms, on just those
machines that showed 16 to 27% of a core as stolen. The host stops a machine that has used its cores, tunnels included.
That echo should have been the first measurement.

At 2 million writes/s each slot is busier, and the order on a connection matters more. On the two least disturbed generators,
p99 was 49 ms with the default mix, 39 with `SET`s apart, 31 without `DEL`, and 17 with both. The whole cluster's 27 ms also holds
stalls of 100 to 170 ms on a few machines, which were not traced.

## Slow slots

On 155 machines some slots had stayed 1 to 3 s slow after faults, and failover took 3.3 s. The guess was that a returning
node has many more peers. The simulator confirmed that, and it was [changed](locality.md).

The symptom came back on 42 machines **before any fault**: 3 to 4% of writes were never sent, and others took 8 s. One write
machine had 85% of a core stolen, and each owner had two connections. A connection's window of 8,192 commands divided by that
machine's latency is probably below the 70,000 writes/s that were offered on it. Without that machine, with six times the
connections and a newer binary, p99 was 65 ms. When that machine alone was added back, it rose to 0.5 to 1.2 s and stayed
there. So one slow machine is enough; whether that was the cause on 155 can't be known. Placement does not weigh speed.

The same run showed 1,521 moves of 256 shards under even load, because a slow or fast machine looked like a skew of the keys.
That was changed too. And in trouble each thread of the generator fetched the slot map 100 times a second, which is 90 MB/s at
4,096 ranges; it now waits in proportion to the map. That was found by reading, and its effect was not measured.

## The control plane on 786 machines

A fifth of the machines asked for did not start, and getting the rest took 21 minutes. That left time for one run, at f682982,
and none for a second. The rehearsal with 456 nodes had shown nothing of what followed, though it made 519 moves for
balance.

- The cluster was created 4 s after the start, and its leader lost its lease 5 s later, before any fault. Seven more did, after
  5 to 71 s each. etcd logged slow reads meanwhile. Each controller shared a four-core machine with an etcd member.
- A leader's machine had a core idle, but sent 220,000 segments a second and repeated 1,000 of them. A follower's sent 2,000.
- The leaders sent 21,482 whole maps, about ten for each node, and made 31,289 proposals for 4,096 shards. 19,205 were for balance.
- Status often showed over 3,800 shards as moving, and as few as 3,485 serving. It was healthy at 148 s, and no longer once
  the load began. Nodes were found down 116 times, of which at most 12 were faults.
- A probe that ran before the first healthy status found no violation, but gave up its read-back on a scan that got no answer.
  A later probe's read-back passed.

### Reproduced

The simulator limited each connection, but never a host. It now can: all that the host sends waits in one queue, calls to etcd
too. That queue has no bound and drops nothing, which a real one does, and the simulator charges no CPU. With 50 MB/s, and 2,250
stand-ins that start on 750 machines in 2 s, the collapse needed no fault and no load. One run each:

| In the first minute | Before | After |
|---|---|---|
| Leases lost | 7 in 62 s | 0 |
| Shards that had served | 2,013 | All 4,096, by 16 s |
| Proposals, and those for balance | 17,341 and 3,621 | 4,096 and 0 |
| Live nodes found down | 19 | 0 |
| Whole maps, and all bytes of map | 21,857 and 6.9 GB | 3,045 and 1.1 GB |
| From a settled cluster: one machine killed | 51 ms | 44 ms |
| From a settled cluster: 38 killed | 3.6 s, and the lease lost | 0.6 s |

There were three causes.

1. **Nothing bounded the map in flight.** Every node's first map is 1.1 to 1.7 GB in all, and it was handed to the kernel within
   seconds. Renewals waited behind it. Owners that had not yet got their proposal looked stalled, and got another. Each new
   leader found nodes at many versions, and began again. Now a window of acknowledged bytes bounds it, owners go first within it,
   and no shard is stalled for what its nodes have not been sent.
2. **A first layout that was cut short was finished badly.** Only a leader that found *no* shard placed used the rings. Any other
   placed the rest as repairs, which fill nodes to the top of their band and leave others empty, and then levelled that.
   Killing the leader with 2,706 shards not yet in etcd, on an unlimited link, led to 10,159 moves. With the rest laid out, it is 81.
3. **Balance ran on whichever nodes were reporting.** Shares and bands count only those, so the leveller worked toward the best
   layout of 207 or 288 of 480 write nodes, and later back. Now it waits while over a twentieth are silent, and while nodes wait for the map.

The counters of the real run can't say how its 19,205 moves divide among these. It had two more sources. A node that is found down
and returns cost about 58 moves in the simulator, and there were 116. And the leaders weighed shards for skew 9 times, presumably
because paused shards made the others look hot; that was not reproduced, and is only held off with the rest of balance.

### On 30 real machines

2,241 idle nodes, 83 to a two-core machine, with the controllers' links capped at 50 MB/s. The runs were made in the order 2, 1, 3, 4.

| | Window, and with owners waiting | Watched for | Every shard serves | Leases lost | Live nodes found down | Proposals | For balance |
|---|---|---|---|---|---|---|---|
| 1 | None, nor the other changes | 85 s | Never; 1,196 at best | 9 | 108 | 12,298 | 4,587 |
| 2 | 4 and 6 MiB | 110 s | 50 s, but never healthy | 0 | 1,633 | 13,451 | 374 |
| 3 | 1 and 2 MiB | 85 s | 36 s | 0 | 0 | 4,096 | 0 |
| 4 | 1 and 2 MiB | 68 s | 35 s | 0 | 0 | 4,096 | 0 |

The first window, of 4 MiB, was faultless in the simulator and not here. The map left at only about 21 MB/s, so the window was 200 to
300 ms of queue, and a probe has 200 ms. The nodes' machines were also nearly out of CPU, so wider bursts may have made neighbours
suspect each other; the two were not separated. No test in the repository tells the two windows apart.

### Options

| Option | Outcome |
|---|---|
| A lower fixed rate | Not built: it is wrong for every link but one. |
| A window, with the nodes' reports as receipts | Not built: two reports a second would carry about 4 MB/s. |
| A window, with a probe behind each update as its receipt | Chosen. It needs no new message, and held at 12.5 MB/s too. A receipt is given up after 1 s, so that silent nodes can't hold the window. |
| A longer history of steps | Not built; see below. A node now gets the smaller of the steps and a whole map. |
| At once only what concerns a node, and merged steps later | Not built. Two nodes at one version would hold different maps, and a new leader goes on from one of them. It is the next thing to try: every node still gets every change, so 150 machines that join 600 cost 3.5 GB. |
| No balance while nodes arrive | Not built. That join took 5,165 moves when the window held balance until all had arrived, and 5,149 when nothing did. |

### Wrong guesses

- That whole maps were the waste, and too short a history their cause. The history was already larger than a whole map, so steps
  were sent where a whole map was cheaper. On an unlimited link there are now more whole maps, 3,331 against 2,250, for a tenth fewer bytes.
- That late nodes caused the moves. The log shows that all 2,250 had joined before the cluster was created.
- That silence alone moves shards. Cutting 40% of a settled cluster off from the leader moved 35. It matters once the layout is disturbed.

### Afterwards

- The first layout held the leader's loop for 0.5 to 0.9 s at this size, against a lease of 2 s. It now takes a turn for each
  round of levelling (9079feb).
- While the map kept changing, rounds to all nodes followed each other at 20,000 nodes a second, and each look for moves took
  20 ms of every 100. Both now slow down in a large cluster (3b4cadf).
- Simulated with a leader's link of 12.5 MB/s, every shard served after 52 s and no lease was lost. At 50 MB/s, growing from 600
  machines to 750 took 80 s.
- None of this has run on 786 machines. There, etcd shared the controllers' machines and links, and the leader used 0.5 to 0.85 of a core.
- A wide, distant link is underused: 1 MiB a round trip is 50 MB/s at 20 ms.

## 535 machines, and what is left of them

That run had both changes. All its records were on one machine, and were lost when it restarted before they were committed. No
figure of it is quoted, and it counts toward no goal. Two findings survive.

**Slot maps.** About two thousand clients that fetched a map of 160 kB at once stalled a node for 1.7 s, and it was found down. The
maps now pass a turnstile of 1 MiB (0b117c2). A later review found no fault in it. Its price is that clients that are distant, or do
not read, each hold a place for up to 100 ms, so the others may get only 10 MiB/s.

**Scans.** A scan across 627 owners got its coordinator found down. The first fix was lost too, and was made again (39ba0dc).
With 200 owners on loopback, a coordinator's first scan cost it 39 to 44 ms of CPU and later ones mostly 14 to 20, so opening the two links
to an owner costs more than all four questions. The simulator shows the failure with 600 owners and a link of 100 kB/s.

| Option | Outcome |
|---|---|
| 64 owners at a time, in every step | Tried in a test. With 600 owners and a round trip of 16 ms, holds ended before their checks, and a scan under writes never finished. |
| The same, but a held pin and its check stay 1,024 wide | Chosen. They follow an attempt that opened every link, and are small. |
| One bound for all of a node's scans | Not built. They ask the same owners in the same order, so they share the links that open. |
| Both lanes on one link | Not built. It would halve the links, but a large fetch would then delay heartbeats. |

The bound alone had a hole: an attempt that failed early sent `Release` to every owner, which opened 523 links at once. Safety does not
depend on the width, as the checks still start only after the last pin. An unheld attempt is open to conflicts for longer, and a pin must
outlast two steps; at 1,600 owners that is 50 round trips within 3 s, which has not been tried on real machines.

## 200 machines

One run of 6.6 minutes, of which 2.5 went to starting the machines. Every machine followed one timetable, rehearsed on loopback, in three
parts: 16 clusters of 12, one cluster of 200, and the same crowded with 1,080 idle nodes. Running 16 small clusters at once puts nearly
the same machines on both sides of the comparison; an earlier one, of 12 against 155, had 45,200 and 43,900 writes for each core-second (97%).

- The large cluster's 106% is no gain from size. Its nodes alone had 105%, and whole machines, tunnels included, 102%. It ran second, with
  14 shards for each owner against 16, and at a sixth of a core for each write node: this compares costs, not peaks.
- One machine of the crowded cluster ran the program without the scan's bound. Its slowest `PING` during scans of 576 owners was 200 ms,
  against 78 with the bound, and it repeated 1,133 questions, against none. The scans took as long: 1,175 and 487 ms, against 1,164 and 516.
  It was not found down, so **the failure of the 535 machines was not reproduced** on real ones; its nodes were idle. On both machines
  the coordinator used under 0.1 of a core, and the rest of the machine, mostly the tunnel, about 0.4 more than before.
- Four seconds after the last of four owner faults, there had been 152 moves for balance. A backup's links then went silent for a second or
  two, unplanned, and 239 more followed. The cluster was not seen healthy again in the 13 s that were left, though no slot paused for over
  160 ms. Whether that settles as fast as it should is open.
- p99 alternated from second to second between about 21 and 28 ms. That was not traced.
- A frozen owner paused its slots for 0.9 s on 12 machines. The generator waits 250 ms for a `PING` before it abandons a node (e9b2d55); on the 200
  the controller had found it down after 0.6 s.

## The last runs on one machine

- 300 processes had four cores, where they had had eight, and scans took 582 ms against 180. The program from before the scan's bound took 426 ms
  on the same cores, with 160 ms of CPU against 224, and its slowest failovers were alike. That is one run each on saturated cores, so the bound may
  cost something there; on real machines it cost nothing. `sizes.py --faults-at 6k` on 200 nodes, which found no wrong answer, was not repeated.
- 4,000 stand-ins served after 11 to 14 s, against 4 to 5 s before. They had 4 cores against 12, and the map now has a window; the two were not separated.
- The simulated 1,000 machines were healthy 15 s after the 50 returned, where an earlier version took one. The pace of moves and the rarer looks
  for them are the likely causes; that was not traced.

## Release 0.4.0 on one machine

Twelve cores of a busy machine, with data in memory. Its other load varied, so none of this compares with the earlier figures.

| 300 real nodes, in two runs | |
|---|---|
| Every shard serves | 3.7 and 4.8 s |
| An idle node | 1.4 and 1.5% of a core, 19 MB, about 100 frames a second |
| The leader | 10 and 12% of a core; no write to etcd |
| An owner is killed; frozen | 126 and 244 ms; 970 and 1,075 ms |
| The leader and an owner are killed together, under 4,000 writes/s (one run) | Its slots pause for 2.2 s |

A gateway never talks to a controller, and reaches it only as a note in a node's reports. So the 4,000 stand-ins now carry 1,000 such notes. What 1,000 real gateways cost the nodes was not measured.

| 4,000 stand-ins | Every shard serves | Leader, % of a core: idle; with joins | Takeover while 40 nodes join |
|---|---|---|---|
| Before copies were [spread](spread.md) | 16 s | 60; 77 | 3.3 s |
| After, in two runs | 47 and 23 s | 70 and 61; 85 and 77 | 3.8 and 6.1 s |
| Nodes assessed every 400 ms, and not 100 | 35 s | 60; 68 | 3.8 s |

We suspected the new layout of the slow starts. But in the run that we watched it took one round and no move, as the old one did, and the time went to sending whole maps to the stand-ins.
The profile is flat. Walks over all nodes, to assess them and to tick their links, took about two fifths. The first kind is now rarer in a cluster of over 1,000 nodes, **with no gain that one run could tell from noise**. The links still tick every 50 ms.

## Earlier figures with no result file

They were noted from runs whose output was not kept. `tercet check` passed 22,431, 24,351, 14,334 and 18,004 operations on 12, 42, 168 and 786
machines. Two of four backups, with 12 GB each, were wiped at once, and every shard had all its copies again after 155 s; the kept result of that
run shows a p99 of 15 ms meanwhile against 19 before, under 6,000 writes/s of the `state` mix, which the docs had called writes of 16 KiB.

## Mistakes in running it

Wiping and restarting all machines in one command let blank nodes hear the old controller, which spoiled several runs. In one,
a healthy cluster never listed a second backup for some shards; that led to two fixes in the product.

The first try at doubling gave backups no gain (668,000 to 638,000 reads/s) and write nodes about 1.2 times. Every generator
then talked to every node with a short pipeline, so added nodes only made smaller packets. `--parts-by-slot` and deeper
pipelines gave the figures in the docs. The merge node was at first too fast to be the bottleneck, so the debt limit was cut.

An earlier run on 12 one-core machines cut the power of every server and etcd twice, at 50,000 writes/s. Writes paused for
6.1 s, and nothing was lost.

`deploy/cluster.sh` was run once against eight real sshd processes on loopback. It failed at first, as `getent` finds no IPv4
address on a host that has only loopback.
