# What one late process costs a pipeline

Area: speed. Kind: decision. State: current.

**Result.** Writes now go round a stalled disk or holder in about half the time, at no cost in packets. **A stalled owner
still holds up every pipeline for as long as it stalls,** and nothing here can change that.

## The problem

Replies keep their order, and a pipeline has writes for every owner. So on [the fleet](fleet-of-0.6.0.md) its median, of
99 ms, was about a lone write's p99, of 111. With [one standby](one-standby.md), all writes of an owner also wait for the
same two disks.

On 32 real machines in the surge, two owners were watched for 10 s. Each hedged 13 batches of lookups a second, and under
one commit. Of `DEL`s, which need a lookup, 8 and 13% took over 50 ms there, against 1 and 3% of `SET`s. Their loops ran or
waited for a core nearly all the time. So lookups came first.

## Method

The rig ran twelve owners with one standby each, six merge nodes, twelve backups and three gateways as real processes, in
slowed time, with 2 ms each way and syncs of 1 ms. Each owner took 5,000 writes a second of the mix, and each gateway had
four connections. One kind of process at a time stood still for random times.
[A patch](patches/hedge-trials.patch) switched the rules. Each figure is one turn of 4 s, on a machine with a load of 40 to
80, and old and new took turns. No answer was wrong. **None of these changes was timed alone on real machines.**

| Who is late | What it cost | Now |
|---|---|---|
| A holder's loop | 20 ms, or over 40 if the other holders had stalled in the last second | Twice its median, and 8 ms at least |
| A holder's disk | 100 ms, since it answered other lookups meanwhile | As for its loop |
| The standby's disk, or the owner's | Three times a commit, for nearly each flush of the stall | Twice a commit, for the first two |
| The standby's loop | As for its disk. But it is an owner too, so pipelines wait for it anyway | Only lone writes can gain |
| The owner's loop | The stall | The stall |

A lookup holds up only its own connection's writes to that slot. Other writes of the link, the shard and the batch already
passed it.

## Lookups

Three rules changed in `RemoteReader`:

1. A batch of keys is hedged after twice its holder's median, between 8 and 20 ms.
2. A holder that is silent now is worse than one that stalled lately. Before, both were equally slow for a second. Among
   noisy holders that meant all, so lookups went to the first, stalled or not, and a hedge waited 20 ms more for any other.
3. Keys that later asks have passed wait for a disk, and not in a queue. So those answers no longer put off their hedge.

Holders stood still for a tenth of the time, 30 ms on average. With no stalls a write's p50 and p99 were 21.5 and 26 ms.

| In ms | A pipelined write's p50 | Its p99 | A read's p99 |
|---|---|---|---|
| Before | 23.6, 23.0, 22.8 | 54, 54, 53 | 59, 59, 55 |
| The first rule alone | 23.6 | 75 | 69 |
| The second alone | 22.8 | 46 | 50 |
| **All three** | 22.3, 22.3, 22.3 | 35, 32, 37 | 43, 40, 43 |

**Hedging sooner was worse by itself,** in its one turn. We infer that it only marked all holders as slow more often. The rig
has no slow reads, so only a simulated test shows the third rule: its lookup takes under 12 ms, and waited 100 before.
Repeats still have their budget of a tenth, and the tests of [overloaded holders](slow-holders.md) are unchanged.

On near links the gain does not show. A local cluster whose merge node was stopped for 100 ms in each second had a p99 of
33, 39 and 30 ms before, and 42, 27 and 24 after. Those programs differed in much else.

## Commits

The third member was called after three times the usual commit, and then got new records for 2 ms, doubling up to 256.
[That was made](flush-cost.md) for flushes under 1 ms apart. At a beat of 8 ms the hurry ended before the next flush, and
seldom doubled.

Now a record is overdue after twice the usual commit, and the third member gets that partner's records at once until one is
synced in time again. The timer is gone. `log.hedged` now counts records.

In the simulator, a write came every 8 ms and a commit took 9. Cells are means of 16 stalls of the partner's disk. The
owner's disk gave much the same.

| The stall, in ms | 5 | 20 | 50 | 100 | 200 |
|---|---|---|---|---|---|
| The slowest commit, before; after | 14; 14 | 29; 27 | 38; 27 | 40; 27 | 41; 27 |
| Commits over 14 ms | 0.4; 0.4 | 2; 2 | 5; 2 | 10; 2 | 19; 2 |

That had the exact timer of the next section, and the built one adds up to 4 ms. In the rig every disk stalled for 2% of the
time, 40 ms on average:

| | A pipelined write's p50 | Its p99 | An owner's sends a second |
|---|---|---|---|
| Before | 22.8, 22.5, 22.8 | 48, 50, 45 | 1,221; 1,242; 1,202 |
| **After** | 22.0, 22.0, 21.8 | 35, 36, 34 | 1,277; 1,171; 1,246 |
| Both members always race | 21.5 | 26 | 1,348 |
| With no stalls: before; after; racing | 21.5; 21.5; 21.8 | 26; 26; 26 | 1,235; 1,174; 1,337 |

- **Racing hides these stalls whole,** for a tenth more sends at all times. It would also undo
  [the slow tick](one-slow-tick.md), and make backups sync at each beat. Real machines lacked CPU, and their commits were
  seldom late, so it was not kept.
- **One and a half commits** in place of two gained nothing that showed.
- **With disks that stall 5% of the time the p99 did not improve.** It was 54, 56 and 46 before, 45, 67 and 79 after, at one
  and a half commits, and 49 with racing. The medians fell from 25 to 23. We infer that two members of a shard then often
  stall together.
- **Short stalls of all loops gain nothing.** With stalls of 4 ms for a quarter of the time, every rule gave 36 to 38 and 55
  to 63 ms, and the same sends. So noise does not set the hedges off.

## No wake-up while all is in time

An owner looked for overdue records and echoes at every beat. Now it sets one timer for the oldest, and cancels it. At a
beat of 16 ms its loop woke 887, 882 and 865 times a second, against 1,029, 973 and 1,000.

Those figures are from a timer that rang exactly at the limit. On near links that hedges sooner than before, and it failed
a test of relief at 9 of 16 seeds: that test's node is only just over the floor of 100 ms, with its commits counted. So the
timer is rounded up to the beat, as the looks were. Where commits take under 2 ms it is not cancelled, since that would add
system calls to each lone write.

`AHeavyStreamLeavesTheSpareMemberLittleToCatchUp` allowed 52 records, and saw 53 at 5 of 100 seeds. A hedge's records are
shown only with the next frame, which its sum left out, so it allows 56. Without its rule there would be about 100.

## A recall that moved nothing

With one standby, `ARelievedOwnerComesBackWhenASurgeOverloadsTheOthers` failed at 4 of 8 seeds, against 1 before, and at 6 with
the new hedge. After the relief one node owned three shards and stood by for three. The relieved node was called back with a
quarter of a share of two shards, which is none, and the cluster collapsed before the next step. A recall now gives
at least one shard. One seed of 16 still fails.

## What we left alone

**The owner's own turns.** An owner of eight shards took 40,000 writes a second for 40 s, with hand-offs and nine `RANGE`s a second.
Four of its turns took over 3 ms of CPU time, and none over 11. We had suspected sealing, growing indexes and new segments.
A backup had turns of up to 19 ms in which the allocator gave pages back.

**The gateway** does not lengthen a stall. With an owner stopped for 100 ms, the longest pause was 117 to 123 ms in five of six
runs, and 174 in one of the old program. Its window narrows only after half a second.

**Holds for `RANGE`** blocked a shard three to six times a second at 12 scans a second, for 7 ms at the median and about 28 at
the p90. Holding only after a conflict cut that to one. But writes took 24.6, 23.8 and 26.6 ms, against 26.4, 23.8 and 24.8,
while owners stalled. A hold is long only while some owner is late, and pipelines wait for that one anyway.

**Workers' priorities.** Owners' loops waited for a core a third of the time, while their workers used under a tenth of one.
Holders differ: eight threads for copies, at niceness 8, together outweigh the loop. The patch has a model of that on two cores.

| Beside a loop and its tunnel | A request's p90 in ms | Jobs done, of 960 |
|---|---|---|
| No workers | 1.5, 1.0, 1.0 | |
| Eight, as today | 7.4, 6.6, 5.3 | All |
| Eight at niceness 19 | 1.9, 2.6, 1.0 | All |
| Eight under `SCHED_IDLE` | 1.7, 1.0, 1.4 | 473 in one run |
| Two, as today | 2.6, 1.0, 3.4 | All |

The same threads pull hand-offs and save the log's list of segments. At niceness 19 a lone one would get a seventieth of a
busy core, and we could not measure what that does to a debt. The real holders were busy so only while files moved, and
lookups now go round them. So this is open.

## What stands in the way

With owners stopped for 3% of the time, 30 ms on average, a pipelined write's p99 was 127 to 199 ms under either hedge, and a
lone write's 60 to 66. Only a second node that could decide a shard's writes would hide that. Short of it, owners need
spare CPU, and fewer owners make a shorter tail.

Reads from a stalled backup are not hedged by the gateway. Their p99 was 95 to 133 ms in the turns above.
