# Beats as long as the latency budget allows

Area: log. Kind: decision. State: current.

## The problem

A write cost 2.6 times as much at 30% of a fleet's surge rate as at the surge. A flush costs three syncs, several frames
and a record for each shard, however few writes it carries. A stream was flushed every 4 ms whatever its rate, and so
finished in 6 ms where the target is a p99 of 25.

Unless a line says otherwise, figures are local trials: two write nodes, a merge node, two backups, a gateway and 256
shards, with clusters side by side on a machine whose load was 100 to 160 on 32 cores. Its disk stalled for seconds, so
the data was in memory, which leaves out what syncs cost. Each was run once.

## The rule

[A later trace](write-latency-floor.md) tightened the first condition below, and put all owners on the same beats.

A stream is flushed at multiples of 4, 8 or 12 ms on the wall clock. `BeatPacer` picks the longest that these allow:

| Condition | Why |
|---|---|
| The beat and twice the commits' p90 fit in 24 ms | The way to the client has a link and queues much like a commit's. With round trips of 5 ms the beat stays at 4. |
| Half the beat, the commits' p99 and 4 ms fit too | A scan or a disk stalls a few commits in a hundred, which the p90 does not show. |
| The rate of arrivals stays within about a tenth of that at the short beat | A client with a fixed number of requests in flight would lose up to two thirds of its rate. |
| No waiting write is from a connection that has had no two writes in one of its last 16 flushes | Beside a stream, a lone client's loss does not show in the rate. |

The short beat's rate is measured in the first 96 ms of every 3 s on the wall clock. The nodes must do that together. A
pipeline spans all owners, so while one waits long the others would see no gain from a short beat, and all would stay
long for ever. That was reasoned, and not seen.

A pipeline that waits for its replies is tried for 96 ms in every 12 s. Beside a stream more than about ten times its
size, it is not noticed, and its calls take up to 8 ms longer.

## What it gains

| At 60,000 writes a second | µs a write: write nodes | Backups | All | Write p50 and p99, ms | Read p50, ms |
|---|---|---|---|---|---|
| Before | 10.25 | 3.82 | 19.5 | 5.7, 17.9 | 1.3 |
| The rule, which starts within 3 s of a run of 9 | 9.51 | 3.67 | 18.8 | 10.6, 22.8 | 1.2 |
| Always 12 ms | 9.35 | 3.65 | 18.5 | 11.4, 22.0 | 1.3 |
| The same, and the loop rests 1 ms between turns | 8.63 | 3.55 | 17.9 | 11.8, 19.7 | 3.2 |

It has not been timed on a quiet machine or a real disk. The price is latency: a calm stream's p99 rises by up to 8 ms.

We had expected a third. The wrong guess was that flushes are most of a thin load's cost. With the beat at 12 ms:

| Load | µs a write | Wake-ups of one owner's loop a second |
|---|---|---|
| Writes alone | 12.7 | 3,000 |
| With the mix's four reads in a hundred | 18.4 | 3,700 |
| Nearly none, as CPU shared among 60,000 writes | 3.2 | |

So wake-ups for clients' packets are most of it, and a read of the mix cost 140 µs. The gateway's rounds
deal with those. With both, 90,000 writes a second cost 13.3 µs against 17.4, of which the write nodes had 6.95 against 8.9.

With the reads across shards too, a write cost 12.9 µs at 90,000 a second and 6.7 at 300,000, against 15.9 and 6.8 before
all three. **So the ratio fell from 2.3 to 1.9, and misses its target of 1.5.** Both runs at the higher rate lacked cores, with a
p50 of over 90 ms, and so had larger batches than a sound cluster has.

## What was not kept

| Option | Outcome |
|---|---|
| Rest between turns in a thin stream | The last row above. It takes a lone reader's reply from 1.3 to 3.2 ms, and such a client must not be slowed. Loops still rest from 64,000 writes a second on. |
| A beat of 16 ms | Only reasoned. At 12 ms the p99 was already 19 to 23. |
| Lengthen a wait while writes keep arriving in it | Only reasoned. It needs no trials, but a gateway that sends in rounds looks like a client that has run dry. |
| Tell waiting clients by whether they send while an earlier write is uncommitted | Only reasoned. A gateway sends just before the beat, when all has committed, so every client would seem to wait. |

## A second look

A model that had not written this tried it in the simulator, with a gateway, three owners and 12,500 writes a second.
Each case ran once.

| Case | The stream's worst p99 in any half second, ms | Other clients' calls |
|---|---|---|
| The stream alone | 16.0 | |
| Beside it, a client that waits for each reply | 16.1 | p50 4.0 ms |
| A client that sends two writes and waits | 14.9 | p50 11.9 ms, which is the price named above |
| One that sends twenty and waits | 14.7 | p50 4.1 ms |
| One owner's wall clock steps back and forth, by up to 0.9 s | 16.6 | |
| Every host's packets are delayed by 0.5, 1 and then 2 ms | 20.1, 20.5, 24.8 | |
| No stream, but 300 writes in flight. The owners' clocks are 205 ms apart | | 6% fewer than with clocks that agree. No owner stayed at a long beat |

**Status took a long beat for slow commits.** An owner reported each write's latency from the first write of its flush,
and rounded it up by as much as a fifth. With disks that stalled for 5 ms now and then, clients saw a p99 of 21 ms, the
owner reported 27.6, and status named commits of over 25 ms as the bottleneck. The same figure halves the places for
moves. The report now leaves out half of what a long beat adds to the short one, much as the pacer does, and
`LongBeats.DoNotPassForSlowCommits` holds that. So a calm stream's reported p99 is up to 4 ms under that of its slowest
writes. The judge of slow nodes begins at 100 ms, so by its code a beat can't mislead it.

**Random seeds never reach a long beat,** since their load is too thin. So a trial build forced every flush onto a beat of
12 ms, without waiting for any commit, and ran 200 seeds with the commit checker. No write was acknowledged before two
machines had synced it, and no read was wrong. The same held for 300 seeds of the plain build.

One forced seed failed all the same, with "a write was left uncertain before the gateway's deadline". In an outage the
gateway had closed a connection. By the counters and the timing, that was `WholeCall::MustClose`, which protects go-redis 5.
The checker had no excuse for that close. It now has one, for a connection that sent nothing for 2.6 s and meanwhile got a reply that may have been a nil or an error.

Each test of `LongBeats` and `NoisyLinks` was seen to fail with its rule taken out. `WriteQueue::Judge` and
`WriteDeadlines` were compared with the old code branch by branch, and give the same refusals in the same order.

On an idle machine, 20,000 plain `SET`s a second through a gateway had a p99 of 6.9 to 7.0 ms before this change and the
gateway's rounds, and 16.6 ms after them, in three runs of each. The newer cluster held 2.4 GB, against 0.8.
