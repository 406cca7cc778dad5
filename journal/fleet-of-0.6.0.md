# Release 0.6.0 on real machines

Area: speed. Kind: figures. State: current. [Release 0.7.0](fleet-of-0.7.0.md) has the latest run.

## The questions

Release 0.5.0 collapsed three times in eight minutes on 27 noisy machines, at 800,000 writes a second, with no node
failing. On one machine the new [judge](relief.md) and [standbys](standbys.md) end that. But one machine has one disk,
one kernel and links that cost nothing. So:

1. Does the same run now hold for ten minutes with no error, and through the kill of an owner?
2. Where does a write's time go on such machines, and how far is that from what their links and disks allow?

## Run 1: before the speed work (acb163d0)

It had the shape of 0.5.0's run: eight write machines of four cores, four merge nodes and eight backups of two, six
application hosts of four with a generator and a gateway each, and one controller. `deploy/host.sh` started everything
with default settings, 1,024 shards and one node on each machine. After a preload of 200 million keys, the rollout mix
ran at 243,000 writes a second for 40 s and at 800,000 for 600 s. One owner was killed at second 528. It ran once, and
took 28 core-hours. The machines are virtual, differ in speed, and send their traffic through tunnels on their own cores.

**It did not collapse, no write failed and no answer was wrong, but it missed every goal for speed.** Of 2% of the
meters, every key was read back. In the surge 149 reads and scans failed.

### Where the time went

A write needs two round trips and a sync, which is 9 ms at these machines' medians. A lone write on the idle cluster
took 9.4. The least CPU for a write is 3.7 µs, by the sum of its packets, syncs, copies and indexes.

| Phase | The limit | Measured | Half; 90%; the last, or p50; p99 |
|---|---|---|---|
| Preload, on six generators | 75 s, if eight loops took 3 µs a key | 224 s | 202; 224; 224 s |
| A lone write, at 243,000 a second | 9 ms | | 33; 419 ms |
| A pipelined write then | 9 ms, 3.7 µs | 48 µs | 238; 844 ms |
| A lone write in the surge | 9 ms | | 40; 573 ms |
| A pipelined write then | 9 ms, 3.7 µs | 20 µs | 573; 4,391 ms |
| A read then | 8 ms | | 455; 13,500 ms |
| A bare round trip then | | | 3.9; 53 ms |
| The 25 s around the kill | A pause of 0.3 s | A pause of 5.3 s | 1,278; 5,898 ms |

| In the surge, % of the time | Write nodes | Backups | Merge nodes | Gateways |
|---|---|---|---|---|
| The loop computes | 47 | 26 | 18 | |
| The loop is in the kernel, mostly to send and receive | 16 | 13 | 14 | |
| The loop waits for a core | 10 | 21 | 28 | |
| The loop waits for input | 27 | 40 | 40 | |
| The disk is busy, beside the loop | 14 | 17 | 21 | 0 |
| The hypervisor withholds the machine's cores | 19 | 12 | 23 | 20 |
| Cores used by Tercet; by the machines in all | 6.1; 12.5 of 32 | 4.1; 8.5 of 16 | 2.7; 4.3 of 8 | 3.2; 9.1 of 24 |
| MiB sent a second | 418 | 34 | 381 | 210 |

### Why the last were last

**One slow machine.** The hypervisor withheld 2.6 of one owner's four cores all run long, against 0.2 to 0.6 for the
other seven. Its loop ran 13.5 ms late against 1.2, and its commits had a p99 of 312 ms against 78 to 131. Replies keep
their order, and every pipeline has writes for every owner. So all writes waited for that machine: a pipelined write
took 14 times as long as a lone one.

**The judge kept giving it shards.** It took half of them, or all, and gave them back by steps, so the node had between
0 and 128, and 68 at the median. Half a share halves a node's load, but a pipeline meets its stalls as often as before.
Each move also held up scans across shards, and the reads behind them.

Short runs of 20 s afterwards show that conditional writes and scans are not the cause at a light load. In the first
of them two generators missed their start.

| Load | p50; p99 on one generator, ms |
|---|---|
| 243,000 a second: the mix; without `RANGE` | 68; 147 and 67; 225 |
| The same with only `SET`; with only `IFNEWER` | 89; 299 and 76; 266 |
| 800,000 with only `SET` | 112; 426 |
| 800,000 of the mix without `RANGE` | 614; 2,880 |

So the machines mostly waited, and for the slowest of them. That puts the judge first, then the hops that a write waits
for in turn, and then the owners' CPU, since a loop that is 63% busy has no room left when a fifth of its time is taken.

## The question for run 2

Run 1 had a tenth of the keys and 40% of the rate. What breaks first at the full 2 billion keys and 2 million writes a
second, with the new [rule for weak machines](weak-machines.md), in three zones, while a machine of each role and the
leading controller fail? One machine can hold neither the keys nor their 40 million tags.

## Run 2: the full size (700ce536)

It had 96 machines with 249 cores in three zones: 15 write machines of four cores with two nodes each, 21 merge nodes
and 42 backups of two, 15 application hosts of four, and three controllers. The number of holders follows from their
disks of 24 GiB. The program was a plain build with default settings, and so 256 shards. After a preload of 2 billion
keys, the rollout mix ran at 607,000 writes a second for 40 s, and at 2 million for 600 s. It ran once, on other
machines than run 1, and took 79 core-hours. So no gain over run 1 can be put down to one change.

**It held 2,002,182 writes a second for ten minutes through five faults, with no error of any kind and no wrong
answer.** Of 1% of the meters, every key was read back. It missed the goals for latency and CPU.

| Goal | Result |
|---|---|
| No error and no collapse | Met |
| A write's p50 under 50 ms and p99 under 150 | **Missed:** 117 and 520 over the ten minutes. [Two earlier runs](fleet.md) had 109 and 1,573, and 141 and 7,143 |
| Under 10 µs a write | **Missed:** 24 |
| A killed owner pauses writes for under 1 s | **Missed narrowly:** 1.07 s, as a pipeline sees it, for a machine with two owners |
| A merge node that is frozen for 30 s changes nothing | Not shown: the freeze fell into a wave of merges |

Over all ten minutes, the p50 and p99 were 6.5 and 32 ms for a bare round trip, 41 and 210 for a lone write, 66 and 647
for a read, and 332 and 1,409 for a `RANGE`. [The summary](../benchmarks/results/fleet-0.6.0-run2.json) has every phase.

It did not have TLS, added nodes or a power cut, and its values are small: 0.4 TB, and not 30.

### Where the time went

A write needs two round trips and a sync. The bare round trip under load was 6.9 ms at the median, so that is 15 ms.

| Phase | The limit | Measured | Half; 90%; the last, or p50; p99 |
|---|---|---|---|
| Preload, on 15 generators | 200 s, if 30 loops took 3 µs a key | 279 s | 268; 270; 279 s |
| A bare round trip in the surge | | | 6.9; 29 ms |
| A lone write, at 607,000 a second | 17 ms | | 33; 85 ms |
| A pipelined write then | 17 ms, 3.7 µs | 64 µs | 51; 156 ms |
| A lone write in the surge, before any fault | 15 ms | | 40; 177 ms |
| A pipelined write then | 15 ms, 3.7 µs | 23 µs | 96; 492 ms |
| A read then; from a backup | 14 ms | | 52; 573 and 39; 295 ms |
| A `RANGE` then | | | 287; 1,278 ms |
| A write machine is killed, for 27 s | | A pause of 1.07 s | 207; 729 ms |
| A backup is cut off silently | | 0.89 s | 126; 377 ms |
| A merge node is frozen for 30 s | | 1.18 s | 178; 623 ms |
| The leading controller and its etcd member are killed | | 0.58 s | 113; 373 ms |
| A merge node is killed | | 0.40 s | 89; 254 ms |

The longest pause of all, 1.6 s, came with no fault, 28 s into the surge, before a slow owner was relieved.

| In the surge before any fault, % of the time | Write nodes | Backups | Merge nodes | Gateways |
|---|---|---|---|---|
| The loop computes | 28 | 16 | 15 | |
| The loop is in the kernel, mostly to send and receive | 13 | 8 | 10 | |
| The loop is ready, and waits for a core | 24 | 10 | 9 | |
| The loop waits for input | 35 | 66 | 66 | |
| The disk is busy, beside the loop | 24 | 13 | 12 | 0 |
| The hypervisor withholds the machine's cores | 4 | 7 | 4 | 4 |
| Cores used by Tercet; by the machines in all | 16; 38 of 60 | 15; 34 of 84 | 8.5; 16 of 42 | 6.5; 30 of 60 |
| MiB sent a second | 1,035 | 48 | 810 | 542 |

### Why the last were last

**They waited for others.** The median owner's commits had a p99 of 55 ms, and the worst one's 93. A pipeline has writes
for all 30 owners and takes the slowest one's time, which was 2.4 times a lone write's. In run 1 that factor was 14.

**Single slow loops** made the worst seconds. The rule for weak machines took all shards from one owner 33 s into the
surge, and one generator's p50 fell from about 300 ms to 80. That node got shards back after four minutes, and lost them
again. Its machine had little time stolen, and the other node on it was sound, so we don't know what slowed it.
One more owner was relieved later.

**Merges come in a wave.** All shards were loaded at once, so they came due at once. The merge nodes' debt went from 8
to 86 GB in one minute, and their disks wrote five times as much as before. Their loops then waited for a core 43% of the
time, and writes' p50 nearly doubled. The debt was down to 16 GB two minutes later.

### What stands in the way

A write is at six times the limit in both latency and CPU, where the aim is twice.

1. **Packets.** The machines used 118 cores, of which Tercet had 46. Most of the rest went to
   the tunnels that carry its packets, and owners' loops waited for a core almost as long as they computed. The write nodes
   used more CPU at 607,000 writes a second than at 2 million, 18 cores against 16. So their cost follows the beats and
   the links, and not the writes.
2. **Too many nodes for the load.** Each owner carried 67,000 writes a second, against 250,000 on a
   single machine, where a write costs 6.3 µs. There were also 63 holders against three, since their disks are small.
3. **A lone write takes 40 ms where the links allow 15.** We have not divided the rest among its hops.
4. **The wave of merges,** which thresholds that differ a little between shards should spread.

## The question for run 3

Run 2 lacked TLS, added nodes and a power cut. Since then reads [share the stream's packets](wide-clusters.md), weak
machines are judged whole, and merges are spread over time. Does the brief's run now pass in full, and what have those
changes gained at this width?

## Run 3: TLS, added nodes and a power cut (e2117058)

It had the shape of run 2, with TLS between all machines but etcd, and a plain build. It began with 13 write machines and
not 15, so that two could be added. It ran once, and took 128 core-hours. One generator of 15 missed its start, so the
surge offered 1.87 million writes a second.

**It failed.** The cluster was overloaded until nine more write machines joined, and later its holders began to copy files
among themselves without end. No answer was wrong, and a sample of 14.5 million keys was right after the power cut.

| Goal | Result |
|---|---|
| No error and no collapse | **Missed.** Of about 1,170 million writes, 47 million were refused, 29 million were never sent, and 176,000 were uncertain. The cluster went on taking 1.6 million a second |
| A write's p50 under 50 ms and p99 under 150 | **Missed:** 389 and 2,081 even after the nodes had joined |
| Under 10 µs a write | **Missed:** 41 then |
| A killed owner pauses writes for under 1 s | Not shown, since the kill fell into the overload |
| Added write nodes carry their share within a minute | Nine machines had 113 of 256 shards after 33 s. Two earlier ones had theirs after 20 s, but their commits' p99 was 0.3 to 1.2 s for the next minute, against about 0.2 for their peers |
| Added merge nodes drain a debt | Not shown. The debt fell from 47 to 27 GiB in the two minutes after, and was falling before |
| A frozen merge node changes nothing | Not shown here. It changed nothing in [the slice](slice-of-0.6.0.md) |
| A sample is read back after a power cut | Met. All servers were killed in one second under the full load. Only the nodes' logs lost their unsynced writes, as the other files were on a disk that can't drop them |

### Where the time went

| Phase | The limit | Writes a second | A lone write, p50; p99 | A pipelined write | µs a write |
|---|---|---|---|---|---|
| Preload | 200 s | It took 534 to 569 s, and 279 in run 2 | | | |
| Before the surge, on 22 owners | 19 ms, 3.7 µs | 568,000 | 65; 289 ms | 158; 852 ms | 67 |
| The surge, on 20 to 26 | 14 ms | 1,617,000 | 82; 1,014 ms | 5.3 s; over 10 | 32 |
| Seconds 430 to 660, on 36 to 40 | 16 ms | 1,866,000 | 56; 429 ms | 389; 2,081 ms | 41 |

| Before the surge, % of the time | Write nodes | Backups | Merge nodes | Gateways' hosts |
|---|---|---|---|---|
| The loop computes | 32 | 12 | 11 | |
| The loop is in the kernel | 11 | 7 | 9 | |
| The loop is ready, and waits for a core | 25 | 8 | 5 | |
| The hypervisor withholds the machine's cores | 17 | 20 | 11 | 19 |

[The summary](../benchmarks/results/fleet-0.6.0-run3.json) has every phase.

### What went wrong

1. **Too few owners for those machines.** The hypervisor withheld three to five times as much as in run 2's surge, and the
   judge emptied two write machines in the preload and a third in the surge. So 20 owners had the work of run 2's 30.
   Their loops ran for 60 to 70% of the time and waited for a core for the rest. The judge's rule that the others must be
   able to take the shards counts only the first of those, so that third relief probably made things worse.
2. **TLS and slower machines.** A profile of one owner's loop was flat. Its largest function was the cipher, at 6%. We can't
   divide the rest between the machines and the program, so **this run shows no gain from the packets that were saved, and
   does not rule out a loss.**
3. **Merges still came in a wave.** The debt went from 6 to 96 GiB in 100 s, as in run 2. The model had promised a wave
   of two fifths the size.
4. **Full holders were relieved by holders that were nearly full.** The wave filled disks that had been under half full.
   Shards' files began to move, and only 51 shards were fully copied at the power cut. After the restart there were 354 GiB
   to copy, and four minutes later 436, with no load. That is [RM1](bugs/RM1-moves-filled-the-holders-disks.md).

Run 4 of the plan, on a thousand machines, depends on this one, and was not made.

## The question for run 4

Run 3 left five suspects, and each was reproduced on one machine or a small cluster:
[holders that moved files to no purpose](bugs/RM1-moves-filled-the-holders-disks.md), the wave of merges, dials that gave
up in a queue of TLS handshakes, a judge that relieved more than the others could take, and a load generator that dialled its
gateway a hundred times a second. With those mended, does the brief's run pass with TLS, added nodes and a power cut? The
holders have the disks of run 3, with six more backups, since 42 have no room for the copies of one that is lost.
One machine can't answer that, for the reasons of run 2.

## Run 4: the same, with those mended (55e05072)

It had 117 machines with 313 cores in three zones: 24 write machines of four cores with two nodes each, 21 merge nodes and 48
backups of two, 15 application hosts, and three controllers. Three write machines and three merge nodes joined in the surge.
The program was a plain build with default settings and TLS. It lacked the later [shorter rests](slow-seconds.md) and the
testers' last fixes. It ran once, and took 126 core-hours. With nearly twice run 3's write machines at the start, it can't
show what any one change gained.

**It held 2,002,613 writes a second for ten minutes through five faults and two joins, with no error of any kind and no wrong
answer.** It missed the goals for latency and CPU, and writes did not come back under load after the power cut.

| Goal | Result |
|---|---|
| No error and no collapse | Met |
| A write's p50 under 50 ms and p99 under 150 | **Missed:** 99 and 1,130. A lone write took 25 and 111 |
| Under 10 µs a write | **Missed:** 33, and 86 before the surge |
| A killed owner pauses writes for under 1 s, and none is refused | **Missed narrowly:** 1.1 to 1.2 s, and 2.8 on the starved host. None was refused |
| Added write nodes carry their share within a minute | Met: 29 of 256 shards within 12 s. Their commits' p99 was at most 65 ms |
| Added merge nodes drain a debt | Not shown. They had 30 shards assigned within 10 s, but the debt was only 4 GiB by then |
| A frozen merge node changes nothing | Met for writers: on the median host the p50 was 74 ms before and 77 during |
| A sample is read back after a power cut | Met: 19.9 million keys, from owners and from backups. As in run 3, only the logs lost their unsynced writes |

### Where the time went

A write needs two round trips and a sync, which is 8 ms at these machines' medians.

| Phase | The limit | Measured | p50; p99, ms |
|---|---|---|---|
| Preload | 125 s, if 48 loops took 3 µs a key | 319 to 363 s, with the saving of the generators' state | |
| A bare round trip in the surge | | | 3.5; 17 |
| A pipelined write, at 607,000 a second | 8 ms, 3.7 µs | 86 µs | 60; 262 |
| A lone write in the surge | 8 ms | | 25; 111 |
| A pipelined write then | 8 ms, 3.7 µs | 33 µs | 99; 1,130 |
| The same on 13 of the 15 hosts | | | 91 to 106; 381 to 459 |
| A read; from a backup | 7 ms | | 59; 508 and 41; 352 |
| A `RANGE` | | | 252; 1,032 |
| A write machine is killed | A pause of 0.3 s | 1.19 s on the median host | |
| A backup is cut off silently | | 0.24 s | |
| A merge node is frozen for 30 s | | 0.27 s | |
| The leading controller and its etcd member are killed | | 0.30 s | |
| A merge node is killed | | 0.60 s | |

| In the surge, % of the time | Write nodes | Backups | Merge nodes | Gateways' hosts |
|---|---|---|---|---|
| The loop computes | 29 | 19 | 20 | |
| The loop is in the kernel | 11 | 9 | 11 | |
| The loop is ready, and waits for a core | 26 | 12 | 17 | |
| The hypervisor withholds the machine's cores | 5 | 6 | 6 | 9 |
| Cores used by Tercet; by the machines in all | 27; 59 of 108 | 18; 42 of 96 | 13; 23 of 48 | 7.7; 27 of 60 |

[The summary](../benchmarks/results/fleet-0.6.0-run4.json) has every phase.

### Why the last were last

**One application host** lost 2.1 of its four cores to the hypervisor all run long, against at most 0.4 for the others. Its
writes had a p50 of 401 ms and a p99 of 2,949, and it had the longest pause of nearly every phase. A second host had a bad spell.

**A pipeline takes four times as long as a lone write,** since it has writes for all of 46 to 52 owners and waits for the
slowest. More owners cured run 3's overload, and made this worse than run 2's 2.4.

**Cost still follows the width.** The write nodes used 25 cores at 607,000 writes a second, and 27 at 2 million.
[The longer beat](far-links.md) did not change that.

**The wave of merges is a quarter of its size.** The debt peaked at 23 GiB, against 86 and 96, and no disk was full. Up to 11
shards were down to one copy for some seconds after the change of leader, and up to 7 for 100 s once the new merge nodes
had joined, while a backup and a merge node were away. We did not trace those.

### After the power cut

All servers were cut off under the full load, from second 647 to 653, and started at 656. All shards served by 665, no
node was blamed for its address, and status was healthy at 735. But until the load ended at 680, most writes were still
refused, and each generator stayed 20 s behind. On one machine that lasted as long as the load. It is
[BL1](bugs/BL1-a-backlog-kept-its-own-bars-up.md): the generator repeated refused writes without ever pausing, and a gateway ends a
bar only at a pause. The generator now backs off, which was tried on one machine only. A client that does not stays refused.

The run on a thousand machines was not made, since this one missed its goals for speed.
