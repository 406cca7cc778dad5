# Relieving a slow node only for harm

Area: control. Kind: decision. State: current.

## The problem

On 27 noisy machines, release 0.5.0 collapsed three times in eight minutes with no node failing. Each collapse began as a write node lost shards for being
"short of CPU". The [rule of that time](sick-nodes.md) took half of a node's shards for a loop that ran 1.5 ms late. The heirs replayed, ran late, and were next. Two collapses came within
6 s of a change of leader. One node still had a third of its share a quarter of an hour later, since shares returned only while a loop was under 0.75 ms late.
On one machine, a stutter of 15 ms in every 45 gave a write p99 of 34 ms with that rule switched off, and 2 s with it.

The rule is now `JudgeRelief` in `src/control/health/relief.h`.

## What to measure

| Option | Outcome |
|---|---|
| Each owner times its requests | Not enough. A node that runs 20 ms in every 270 reads, logs and answers within its 20 ms, and sees nothing. And an owner that waits for slow members looks guilty |
| Gateways report their waits | Not built. A gateway holds no secret, so anyone with a login could steer placement. Direct clients and gateways of 0.5.0 would report nothing, and the figure includes holders |
| The commit p99 that nodes report already, plus a round trip, plus the wait to be read | Chosen. A timer set for a random time waits as long as a request that arrives at a random time, so the node knows the wait in its sockets without reading them. It costs the write path nothing, and works for nodes of 0.5.0 |

The sum says whether there is harm, and the probes say whose it is. Both are needed. It is a p99, where a p90 would be steadier, because that is what 0.5.0 reports.
It misses a long queue behind a loop whose turns stay under 50 ms. That is a node at its limit, which we chose never to relieve.

The mean lateness of timers undercounts rare stalls, as each stall spoils one sample: 250 ms in every 500 reads as about 21 ms. `StallMeter` works the p90 out from the stalls' lengths.

## What each step changed

Real figures are single runs of `benchmarks/slow_nodes.py` at 40,000 writes a second, on a machine with a load average of 45 to 80 and a calm p99 of 20 to 55 ms.

| Step | Before | After |
|---|---|---|
| Floors of 50 ms for a cause and 100 ms for harm | A stutter of 15 ms, and a node with half its CPU, lost shards | Neither is named. With half its CPU the worst second's p99 was 65 ms |
| Patience falls with the square of the wait | Two fixed tiers, 100 ms for 10 s and 500 ms for 2 s, would by arithmetic take over 10 s for a stall of 250 ms | It takes 2 s |
| All shards go at once if the loop gets no CPU | The stall of 250 ms lost half at 4 s and the rest at 9 s | p99 is calm from the sixth second |
| A link's harm counts from when its probes began to see it | 80 ms round trips: relieved in the seventh second | In the fifth or sixth |
| The loop's CPU time | The owner of a hot shard, in the simulator, ran 286 ms late and was relieved | It is not, and still is if it also stalls |
| A gain of shards excuses at most 250 ms | A node with a CPU 7 times slower fell, came back, "gained" its own shards, and kept them with waits of 8 s | Relieved after about 6 s |
| A wait 250 ms above the peers' counts, even if it is not four times theirs | At a load average of 150, the stall of 250 ms was relieved after 9 and 11 s, and in a rerun after 4. We suspect the peers' p99 of over 100 ms | Not measured again |

**Wrong guesses.** We thought that load could make a loop only so late, and capped its excuse at 200 ms times the node's load. A saturated loop is as late as its turns are long, which has no bound.
We also expected an owner with syncs of 150 ms to harm its clients. Its two members commit without it, and p99 went from 41 to 62 ms, so it is now only named.

## Restraint

A count of nodes that slowness may cost, as 0.5.0 had, neither stops a cascade of two nor relieves a third node that is really slow. The trial does both.
Its measure is the sum of the harmed owners' waits. The worst wait would not do, as it does not fall when one of two slow nodes is relieved, and nor would a count of harmed owners, which falls even if the heirs get worse.
The price is that a second slow node waits about 6 s for the first one's trial: with a stall and a slow link at once, p99 was calm after 12 s, against 5 in 0.5.0.

A new leader can't know who has just gained shards. Storing that would cost a write to etcd for each move, so it assumes that everyone has.

## What stayed

The padded pings of a link on trial, and the allowance for large records, were to go. Without padding, a thin link is prompt when idle, and floods again with each share that it gets back:
[258 and 1,835 ms](sick-nodes.md#what-each-step-changed) when that was measured. The tests of thin links demand that this never happens. Trials move no shard, and only withhold duties from a node that has none.

A slow zone's nodes are relieved one after another, like any others.

## Measured against 0.5.0

`benchmarks/tails.py --rate 544000 --warmup 2` ran on 32 cores that had no other work, for 0.5.0 and for 1500aca6 in turn, three times. That commit has the judge, [eight standbys](standbys.md) and [kept tags](kept-tags.md) together.
The rate is half of the capacity, which was 1,087,000 and 1,007,000 writes a second in one run each. Only the first round was quiet: the machine's cores waited 2 to 3 s in all for their host then, and 166 to 567 s in each later run.
A dash is a run that ended with an error or at our limit of 55 s, and whose cause we did not keep. No answer was wrong, and no request failed, but for the generator's own backlog. "Late" means that over 1% of a second's writes were not answered in time.

| Event | Figure | 0.5.0 | Now | Target |
|---|---|---|---|---|
| Stutter | Shards moved | 121, 120, 119 | 0, –, 0 | None: met |
| | Worst second's write p99, ms | 1,024, 606, 541 | 37, –, 45 | Within 50 of the calm 22: met |
| Kill | Busiest heir's gain | 50% each time | 17% each time | 25%: met |
| | Normal after, s | 6, over 16, 7 | 1, 2, 1.9 | 3: met |
| | Worst second's write p99, ms | 377, 483, 623 | 283, 467, 397 | |
| | Pause, ms | 425, 595, 754 | 325, 610, 477 | |
| | Slowest `RANGE`, ms | 2,442, 2,111, 3,975 | 924, 962, 969 | |
| | Longest wait of a pipeline, over a lone write's | 1.7, 1.9, 2.0 | 1.5, 2.4, 1.7 | 2: met by the median |
| Zone | Normal after, s | 10, –, over 16 | 4, 4, 4 | 10: met |
| | Worst second's write p99, ms | 2,048, –, 2,949 | Late, 950, 819 | |
| | Pause, ms | 2,170, –, 2,896 | 2,189, 1,071, 927 | |
| | Slowest `RANGE`, ms | 4,829, –, 10,574 | 3,281, 3,418, 2,455 | |
| | Longest wait of a pipeline, over a lone write's | 4.0, –, 2.5 | **5.3,** 1.7, 1.7 | 2: met by the median, and missed in the quiet run |
| Stalls of 250 ms in 270 | Relieved after, s | 4, 5, 7 | **7, 4, 9** | 5: missed |
| | Worst second's write p99, ms | 1,024, 1,343, late | **2,163, late, 2,916** | |
| | Pause, ms | 1,090, 1,365, 4,640 | **2,204, 5,945, 3,079** | |
| | Normal after, s | Over 10 each time | 7, 8, over 10 | |

After a kill or a lost zone, neither program relieved any node. A lost zone gave heirs 50% in both, as it must with six owners left of nine. We did not run at 75% of the capacity.
A second script, with eight write nodes that stutter in turn at 150,000 writes a second, ran once in the quiet round: 0.5.0 moved 351 shards and its p99 rose from 10 to 75 ms. Now none moved, and it rose from 12 to 27.

## What a tester found

A model that did not write the rule tried it, and read the tests that it replaced.

**A node that stalls got its shards back.** This is the likely cause of the reliefs after 7 and 9 s above, where the p99 was calm for a while in between. In a run that showed status, a stall passed for a crash, and the node's shards failed over.
With no clients it was `no-harm`, so it got 23 shards back and harmed their clients for 2 s more. It now gets none while its loop is late enough to harm, since keeping shards away moves nothing.
Our first version counted only stalls without CPU. `ANodeWhoseCpuIsFarSlowerIsRelieved` then failed in the same way, with or without it, so all lateness counts.
In one run of each on a busy machine, it was relieved after 7 s with 164 moves before the change, and after 4 s with 118. That was not measured again on the quiet machine.
A node whose stalls begin only with its fall can still get shards before its probes show them. In the simulator that one was relieved 3.6 s after its return.

**A busy loop passed for a slow disk or link.** With write nodes 40 times slower than real ones, all of them stall for seconds together, about 26 s into the load. Their loops were too alike to stand out, but the probes that waited for those loops did stand out.
Load excuses little of a disk's or link's delay, so sound nodes were relieved. Such a delay must now be over twice the node's own loop's. `ProbesThatWaitForABusyLoopBlameNeitherDiskNorLink` had two reliefs without that.

| Simulated overload | Sound nodes that lost duties before | After |
|---|---|---|
| Three of eight owners and a backup are killed | 2, for their disks | 1, for its CPU |
| No kill, and one node stalls for 250 ms at a time | 3: one for its disk, and two for their links | 3: for a link, a CPU and a hung disk. The node that stalls was relieved too, which it had not been |

So an overload that stops loops for seconds can still cost a sound node its duties. We did not trace those verdicts.

**What held.** Links of 2 to 48 ms that change every 4 s, with a kill among them, cost no node its shards in the simulator.

**Not explained.** The worst second of the stall of 250 ms is worse than in 0.5.0 in two of three pairs. Once, clients waited for 4 s after the relief.

**The replaced tests** are as strict about harm, but for two. Stalls of 60 ms in every 90 no longer cost a node its shards, as the floor of 100 ms intends.
And an owner with a slow disk keeps its shards, so its lone writes may take 40 ms, where the bound was 20.
