# Release 0.7.0 on real machines

Area: speed. Kind: figures. State: current.

## The question for trial 1

On [117 machines](fleet-of-0.6.0.md) an owner spent a third of a core whatever its load, and backups and merge nodes took
six and thirteen times what their unit costs give. Nobody has a profile of that. One machine can count packets and
wake-ups, but each costs a tenth as much there. So: where does that time go on such machines, and how much of it goes with
the packets, and how much with the wake-ups?

## Trial 1: the plan's patch, and a profile (56e66183)

Both trials had 32 virtual machines with 89 cores in three zones: six write machines of four cores with two nodes each, six
merge nodes and twelve backups of two, seven application hosts of four with two gateways and two generators each, and one
controller. There were 64 shards and 150 million keys, with TLS and plain builds. The rollout mix ran at 152,000 writes a
second, and at 500,000 in the surge. So each owner and each of its links had the load of the full size. The gateways are
as many as there, for a quarter of the load, so their share of a write's CPU is too high. The machines differ in speed,
send their packets through tunnels on their own cores, and are stopped for a while when they use up their cores.

This trial took 31 core-hours. [A patch](patches/rests-by-file.patch) changed the rule every 7 s, and the first 2 s of each
turn were left out. No answer was wrong.

| Rule, with one standby throughout | µs a write, everyday | In the surge | Pipelined p50; p99, everyday | In the surge |
|---|---|---|---|---|
| Eight standbys, in a cluster of its own, under the profiler | 97 | | 28; 82 | |
| Nothing else | 80, 95 | 36, 41 | 24; 46 and 23; 65 | 35; 93 and 36; 96 |
| Late frames every 96 ms, earlier rounds, and a lower threshold for a stream | 70, 77 | 35, 38 | 25; 44 and 24; 47 | 30; 105 and 33; 67 |
| And a beat of 16 ms | 65, 69 | 32, 34 | 35; 56 and 33; 72 | 39; 103 and 39; 139 |
| And rests of 2 ms | 56, 64 | 30, 31 | 38; 60 and 38; 59 | 43; 154 and 39; 123 |
| A beat of 32 ms, and rests of 4 | 56, 53 | 31, 28 | 60; 100 and 59; 94 | 66; 120 and 76; 152 |

**Halving an owner's packets saved only a tenth of the CPU.** The cost lay in [wake-ups](dear-wake-ups.md), and half of it
stayed at any beat. An owner sent 664 batches of keys a second for at most 773 keys, and reads were served at once. That changed the
plan: thin readers, lookups and timers got as much work as the beat.

## The question for trial 2

The rig shows far fewer packets. Do they give less CPU and a shorter tail, with 0.6.0 and the new code taking turns on the
same machines? Does the long beat switch on by itself there, and what do rests add to it?

## Trial 2: 0.6.0 and the new code in turns

It took 37 core-hours. Two clusters stood on the same machines, and took the load in turns: 20 s of the everyday rate, and
then 18 s of the surge. The new one had [all steps](width.md) as they then were, and rests of 2 ms, which were later dropped.
A first pair is void, since a generator missed its start. No request failed, and no answer was wrong.

| Pair | Program | µs a write, everyday; surge | Pipelined p50; p99, everyday | In the surge | Lone p50, everyday; surge |
|---|---|---|---|---|---|
| 1 | 0.6.0 | 83; 36 | 34; 74 | 56; 120 | 23; 28 |
| | New | 64; 29 | 28; 59 | 44; 114 | 22; 26 |
| 2 | 0.6.0 | 88; 34 | 30; 57 | 53; 160 | 24; 28 |
| | New | 62; 28 | 26; 42 | 39; 156 | 19; 26 |
| 3, after the fix below | 0.6.0 | 83; 36 | 37; 86 | 89; 365 | 23; 33 |
| | New | 51; 26 | 38; 60 | 57; 135 | 20; 25 |

So fewer packets and wake-ups do give less CPU, by 23 to 38% at the everyday rate and 17 to 28% in the surge. The tail is
shorter in every pair, but only in the third by more than the turns vary. One write machine then had half of its time stolen.

**The long beat switched on by itself, and owners still flushed 250 times a second.** The rig has the same delay on every
link. Here two of the seven application hosts were under a millisecond from most owners, so their gateways kept no far beat,
and any write of theirs brought every owner's flush forward. Now a link whose owner asks for the long beat counts as far. An
owner asks only while some gateway keeps a far beat, so a cluster whose links are all short is as before. The tests are
`LongFarBeat.IsFollowedByAGatewayThatIsNearItsOwners` and `IsNotAskedForWhereAllGatewaysAreNear`.

The beat's own worth, without rests, in turns of 5 s. Two or five turns of each are given as their median.

| Long beat | Cores of owners and gateways, everyday; surge | Pipelined p50, everyday; surge | Lone p50 |
|---|---|---|---|
| 9 ms | 7.7; 10.5 | 24; 39 | 12; 18 |
| 12 ms | 7.3; 10.2 | 27; 47 | 12; 17 |
| 16 ms (kept) | 6.9; 9.6 | 30; 52 | 13; 18 |

**That is a poor trade in the surge:** 9% of these two roles, or 5% of all, for 13 ms. We kept 16 ms, since a wider cluster has
four times the links at each gateway. The hosts' clocks lay within 4 ms of each other.

## The question for run 5

Trial 2 had a quarter of the width, and four times too many gateways for its load. What do a write's CPU and a pipeline's
tail come to at the full size, with 48 owners and 2 billion keys? And does one standby for each owner bear run 4's faults there?

## Run 5: the full size (9f129dd2 with 98fbd338)

It had the shape, the load and the faults of [run 4](fleet-of-0.6.0.md): 117 machines with 313 cores in three zones, 48 write
nodes, 21 merge nodes, 48 backups, 15 application hosts, 256 shards and 2 billion keys. The program was a plain build with default
settings and TLS. It lacked the later fixes of the gateway's fences, and the prompt repair of a lost standby. It ran once, and took
150 core-hours with the three further kills below.

**These were other machines than run 4's, and quieter ones.** The hypervisor withheld 10 cores, against 20 to 29, and a bare round
trip took 2.5 ms against 3.5. So the gains below are flattered, above all those in latency. Only trial 2 had both programs on the same machines.

**It held 2,001,163 writes a second for ten minutes through five faults and two joins, with no error of any kind and no wrong
answer. It missed every target for speed,** though all came nearer.

| Measure | Run 4 | Run 5 | Target |
|---|---|---|---|
| µs a write at 607,000 a second | 86 | 65 | 50 |
| At 2 million, before any fault; over the ten minutes | 31; 33 | 27; 29 | 22 |
| A pipelined write's p50; p99 at 607,000, ms | 60; 262 | 35; 61 | |
| At 2 million, before any fault | 110; 1,966 | 51; 238 | 50; 200 |
| Over the ten minutes | 99; 1,130 | 56; 967 | 50; 200 |
| A lone write over the ten minutes | 25; 111 | 14; 48 | |
| A read; a backup's read, p99 | 508; 352 | 270; 90 | |
| A write machine is killed: the median host's pause, s | 1.19 | **2.87**, and later 0.86, 1.23 and 1.52 | No slower |

### Where the time went

A write needs two round trips and a sync, which is 6 ms at these machines' medians. A pipeline with a lookup needs three, or 8.5 ms.
The least CPU for a write is 3.7 µs.

| Phase | The limit | Measured | Half; 90%; the last, or p50; p99 |
|---|---|---|---|
| Preload, on 15 generators, with the saving of their state | 125 s | 392 s | 353; 388; 392 s |
| A bare round trip in the surge | | | 2.5; 9 ms |
| A lone write, at 607,000 a second | 5 ms | | 11; 27 ms |
| A pipelined write then | 7 ms, 3.7 µs | 65 µs | 35; 61 ms |
| A lone write in the surge | 6 ms | | 14; 48 ms |
| A pipelined write then | 8.5 ms, 3.7 µs | 29 µs | 56; 967 ms |
| A read; from a backup | 5 ms | | 42; 270 and 33; 90 ms |
| A `RANGE` | | | 102; 696 ms |
| A write machine is killed | A pause of 0.3 s | 2.87 s on the median host | 60; 2,490 ms |
| A backup is cut off silently, until the power cut | | 0.18 s | 52; 291 ms |
| A merge node is frozen for 30 s | | 0.28 s | 55; 209 ms |
| The leading controller and its etcd member are killed | | 0.31 s | 52; 199 ms |
| Three write machines join, and have their shares within 7 s | | 0.78 s | 56; 389 ms |
| A merge node is killed | | 0.28 s | 52; 166 ms |
| Three merge nodes have joined | | | 73; 1,737 ms |

| In the surge before any fault, % of the time | Write nodes | Backups | Merge nodes | Gateways' hosts |
|---|---|---|---|---|
| The loop computes | 29 | 17 | 17 | |
| The loop is in the kernel | 8 | 7 | 10 | |
| The loop is ready, and waits for a core (run 4) | 8 (28) | 6 (12) | 9 (14) | |
| The loop waits for input | 55 | 70 | 64 | |
| The disk is busy, beside the loop | 19 | 8 | 9 | 0 |
| The hypervisor withholds the machine's cores | 3 | 3 | 5 | 3 |
| Cores used by Tercet (run 4) | 20.6 (25.8) | 15.4 (17.9) | 9.3 (10.7) | 7.9 (7.5) |
| The same at 607,000 a second | 18.4 (25.1) | 9.4 (13.0) | 6.2 (8.3) | 5.4 (5.3) |
| Cores used by the machines in all, with their tunnels | 42 of 96 | 33 of 96 | 16 of 42 | 26 of 60 |

[The summary](../benchmarks/results/fleet-0.7.0-run5.json) has every phase.

### Why the last were last

**They waited for a starved machine.** The median second had a p99 of 178 ms. Fifty seconds of 600 had over 500, and those make
the p99 of the whole. We looked at the machines' use in five of the worst spells. In each, some machines had 28 to 51% of their
time stolen. The worst spell with no fault, a pause of 2.7 s, was one owner whose commits took 1.2 s while a third of its machine was
withheld. [The judge](weak-machines.md) took the shards from another write machine twice, and from a backup, but found nothing wrong with that one.

**A pipeline still takes four times a lone write,** since both have become quicker. At the everyday rate, where little stalls, it
takes 35 ms. By reasoning, half a round of 16 ms, the gathering of lookups and the lull before a flush make 12 to 14 of those.

### The kill that took 2.9 s

A backup had half of its time stolen just then, and the judge found it unwell eight seconds later. An heir that is replaying fetches
the log from a backup, and sends its lookups and reads to the first backup that it does not suspect. We infer that one heir was
bound to that machine. We did not confirm it.

So we asked whether every kill is that slow, and killed three more write machines under the surge, 20 s apart. The median host paused
for 0.86, 1.23 and 1.52 s, with no error. Heirs replayed for 1.2 to 3.4 s, and asked a backup 800 to 12,000 times meanwhile.
**So a failover is about as quick as run 4's one kill, and we can't say that none got slower.** Its heirs depend on a backup for longer
than those that had the log. Hedging those reads, as [other lookups](tail-of-pipelines.md) are, is the next thing to try.

### After the power cut

All servers were cut off under the full load, from second 655 to 661, and started from 669 to 672. All shards served at 675, and
**the full rate of writes was back at 676.** Run 4's writes had stayed refused until its load ended. Status was healthy at 760.
Then 20.0 million keys were read back from owners and from backups, and all were right. As before, only the logs lost their unsynced writes.

## What stands in the way

1. **The write nodes' cost still follows the width:** 18.4 cores at 607,000 writes a second, and 20.6 at 2 million. One owner in
   the surge flushed only 90 times a second, and yet woke 2,900 times, sent 1,670 frames to other nodes, and answered 15 gateways. Of
   those frames 590 were batches of keys, for at most 2,700 keys. Rounds that arrive spread over milliseconds are not gathered well, and we have no
   count of the other frames on these machines. At the everyday rate, trial 2's owners had the same load and links, and took about a quarter less.
2. **Holders are half of all CPU.** A backup woke 2,500 times a second and its readers 1,000, for 1,050 reads. A merge node woke 2,400
   and 1,700 times. At this size most reads miss the cache, and each batch of them crosses to a worker and back. Backups also
   ask an owner about each read. [A patch](thin-readers.md) that serves those from owners cut their sends by a third.
3. **A wake-up costs about 100 µs here,** of which [a fifth is TLS](dear-wake-ups.md). The same program on one machine takes 7 µs a write.
4. **A stalled owner holds every pipeline.** Replies keep their order, and only one node may decide a shard's writes. With 48
   owners on such machines one is often stalled.
5. **Latency and CPU now pull apart.** The long beat saves 5% and costs 13 ms in the surge. Without it the p50 would probably meet its target.
