# Overload without collapse

Area: speed. Kind: decision. State: current.

## The problem

With 4,096 shards, a surge and one kill left a cluster timing out for a minute after the surge had ended, and hardly any request got `-OVERLOADED`.
`benchmarks/overload.py` shows it in 35 s. All figures here are single runs on a busy machine, with eight nodes on three cores and their data in memory. The measured capacity varied by
a factor of two, partly because other speed work landed meanwhile. Six runs of one program and one case ranged from "normal after 2 s" to "never". Trust the shapes, and not the percentages.

## The loops

| Evidence | Loop |
|---|---|
| Latency rose by 0.7 s each second, to 18 s, with one refusal in all | A request's deadline began when it was parsed. A node that is short of CPU parses late, so the queue was in the sockets, where nothing timed it |
| `-CLUSTERDOWN` for 20 s after the kill | Replay had 64 KiB and three fetches for each turn of the loop, so its share shrank as the turns grew. Meanwhile conditional writes ask a backup, 50,000 a second in one trace, which lengthens the turns |
| Live nodes found down | [R23](bugs/R23-starved-nodes-are-found-down-again-and-again.md). Also, a turn took 32 KiB from every connection, however many there were |

## What each change gained

The case is 4,096 shards, three times the capacity for 16 s, and a write node killed after 8 s.

| Change | Served in the 8 s after the kill | Slowest write | p99 normal after the surge | By itself, in the simulator |
|---|---|---|---|---|
| Before | 52%, 59% | 18 s, 16 s | Not in 13 s | |
| Replay by time, and up to 24 small fetches | 55% | 16 s | Not in 13 s | A busy heir replays all of 400 records in 8 s, and not 204 |
| A door that refuses all that is overdue | 5%, 22% | 9 s, 7 s | Not in 13 s; 2 s | |
| It serves each connection's share first, and refusals take no room | 53% | 8 s | 4 s | Writes wait 0.6 s however long the surge lasts |
| Every connection is refused once refusals have begun, and refused bytes count a sixteenth of the turn's | 36% of a capacity that had doubled | 3.6 s | 3 s | |
| A gateway counts the wait at the node | | | | 1 s, where waits had passed 10 s with no refusal |
| Late nodes get more time | | | | 3 false falls, and not 60 |
| The bound on slowness; the disturbed state | | | | Four late nodes of twelve lose two shares, and not four. Not measured on real processes |

With all changes and a surge of a full minute, no live node was found down, and every failure but a handful was `-OVERLOADED`. Requests that the generator could not start, because all keys of their meter were in flight, are not counted.

| Shards | Served in the 30 s after the kill | Slowest write | After the surge |
|---|---|---|---|
| 64 | 108% | 1.9 s | Normal in 1 s |
| 4,096 | 41%, against a goal of 80%; over 100% before the kill | 4.5 s | No errors after 5 s, but p99 was still 70 to 200 ms after 13 s, which misses the goal |

We have not traced the shortfall with 4,096 shards. Hand-offs begin at about the time of the kill, and the 4 s in which the capacity is measured have none. Reads are also served in full, since shares are counted in bytes.

## What failed

- **Refusing first.** Refusals waited for room behind slow lookups, and by then the input behind them was overdue too. The node did nothing but refuse.
- **Counting refused bytes in full.** Two connections' refusals used up the turn, and the others got 1 KiB each. With 64 shards, 26 to 48% was served before this was mended, and 83% after.
- **Timing only the gateway's input.** Its 8,192 requests for each client are seconds of work for a slow node, so the queue formed in the link.
- **Half of the loop for replay.** It ended a replay in 0.7 s, but at 80% load the slowest write took 1.1 s, against 0.7 s with the old slice. A quarter is nearer to the slack that such a load leaves. We chose it by that argument, since the noise hid any difference.
- **The generator's window.** Its open loop kept at most 10,000 requests on a connection, which makes it a closed loop with a private queue. It now has no window to speak of.

## Telling a surge from a bulk load

`redis-cli --pipe` is always ahead of the server and never sends anything again, so refusing it would ruin a load that only needed to be slowed. We weighed these signs on paper:

| Sign of overload | Verdict |
|---|---|
| The socket has not been empty for a while | Also true of every deep closed loop, whose requests wait 50 ms |
| The kernel's timestamps | They see one receive buffer, which is a fraction of a second on a fast node |
| The true age, from reading ahead | Chosen. It costs memory and copies, but only while 128 KiB or more waits |
| The client has sent 32 small inputs while replies were due, and another connection waits too | Chosen as the condition for refusals to begin. A connection that opens in a surge can never show this, so it is refused with the others, but does not keep the refusals going |

That was not enough: a program that generates a bulk load has a pace too ([OV1](bugs/OV1-the-door-refuses-bulk-loads-and-short-backlogs.md)). Now a pace counts only on a connection that has done more than write, and only from
inputs of whole commands under 3 KiB.

### Why no one rule refuses sooner

We looked again for one rule that would refuse a surge of pure writes, and refuse sooner at a gateway. This was reasoned, and nothing was changed.

| Rule | Why not |
|---|---|
| Refuse any input by its true age | A program that prints writes into `redis-cli --pipe` sends the same bytes at the same times as a surge of pure writes. `Overload.BulkLoadsThatComeLineByLineAreOnlySlowed` is both |
| Stop reading, and see whether the sender slows | Both do. A surge's queue then grows inside the client, where no server sees it |
| At a gateway, refuse once the backlog would take longer than the deadline | At three times the capacity that is after 5 s in place of 10, and admitted requests would wait 10 s in place of 7. Any sooner refuses a surge that would have been served |

Only a word from the client can tell a load from a surge. A library that names itself on connecting already gives one.

## Pauses at 80% of the capacity

[Later work](recovery-of-many-shards.md) traced these. The goals were not met. With 64 shards, a killed owner's shards serve again after about 130 ms, by the controller's counters. But replay, copying the log and the standbys' epoch changes then take more than the slack, and the slowest write waited 0.6 to 1.1 s.
With 4,096 shards, the 2,732 epoch changes take about two seconds, and the slowest write 2.3 to 3 s. A frozen merge node added 124 and 623 ms, when its shards changed epoch, and a frozen backup 244 ms.
All nodes shared their cores, so any work of recovery was taken from the writes. The next things to try are a standby that keeps its top warm, and a change of merge node that needs no new epoch.

## CPU in the simulator

A host can be charged for each event, and for each byte that it reads or writes. That needs no hook in the product, and makes a refusal cheaper than a write for the true reason, that nothing is sent on. Workers stay free.
It found the queue in the gateway's link, and a connection whose window was too small ever to be read ahead. The sweep's `slow-cpu` passed its first 120 seeds.
