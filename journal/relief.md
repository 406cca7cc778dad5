# Relieving a slow node only for harm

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
