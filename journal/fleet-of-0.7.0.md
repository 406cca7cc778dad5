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
stayed at any beat. An owner sent 664 batches of keys a second for 773 keys, and reads were served at once. That changed the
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
