# A far stream is known by its rate

Area: speed, gateway. Kind: decision. State: current.

**Result.** At 1,500 writes a second for each owner, an owner sends a quarter fewer packets and syncs half as often, and a
gateway wakes under half as often. The stream's writes then wait for their rounds, which costs them 9 ms.

## The problem

A gateway's thread took its writes for a stream only while 256 were under way. That number is the rate times the latency.
So whatever made commits quicker ended the stream, and each write then had its own packet and brought a flush forward.
[On real machines](far-links.md) that happened at 243,000 writes a second.

## The rule

A thread with many far links also streams if a `StreamGauge` says so. That is the gauge by which owners already tell a
stream from clients that wait: it tries the beat, and keeps it while the rate of arrivals holds up.

- **The least rate** is one write for each far link to an owner and each beat. Below that, a round would seldom fill a packet.
- **Only connections that have overlapped count,** so a crowd of lone writers is no stream.
- **A sample** has 2,048 writes and 32 beats. If one has under nine tenths of the rate without rounds, they end. After each
  try that fails at once, the next comes four times as late.
- **256 writes under way are still a stream.** So one machine and near links are as before, and a stall ends no stream.

## What it gains by itself

The figures are from real processes whose time was slowed, with 2 ms each way and syncs of 1 ms: 24 owners with one standby
each, 24 backups, 11 merge nodes and nine gateways, under the rollout mix without `RANGE`. Each is one turn of a second, and
counts vary by about a twentieth. All are for one process and second.

| 1,500 writes for each owner | Before | After |
|---|---|---|
| An owner's sends; wake-ups; syncs | 2,253; 3,170; 502 | 1,763; 1,947; 260 |
| A gateway's sends to nodes; wake-ups | 3,846; 4,082 | 2,348; 1,585 |
| A pipelined write's p50; p99, ms | 12.8; 18.2 | 21.2; 25.6 |
| A lone write's p50 | 15.6 | 12.0 |

At 5,000 and 12,000 writes the threads already had 256 under way, and nothing changed. In another run at 5,000, with one
standby, they had not. The lone write's gain is probably only its phase against the beat, since we saw 12 and 16 ms under both rules.

## Options

| Option | Outcome |
|---|---|
| A threshold of 16 writes under way | In an earlier trial it cut a gateway's sends from 8,330 to 3,220. But it takes 16 callers who share a connection for a stream, and makes each wait for rounds |
| The rate alone | The same mistake: 64 such callers make 5,000 writes a second |
| Tell a window by a count of requests that always reaches the same peak | Not built. A window over several connections has no such peak, and a regular stream has one |
| Tell it by how promptly it follows replies | Not built. A dense stream looks prompt too |
| **Try the beat, and watch the rate** | Chosen |

## Wrong guesses

We first took samples of 1,024 writes and allowed a loss of a fifth, in the belief that a beat halves the rate of callers
who wait. In the simulator 64 callers fell from 4,800 writes a second to 4,000, passed for a stream, and stayed there.

## What it costs

- Callers who wait are slowed for a sample at each try. Between the tries lie 2, 6, 22, 86 and then 257 samples.
  From their sixth second to their eleventh, 24, 48 and 96 callers on each of two gateways made 3,720, 7,305 and 14,391 writes a
  second, against 3,702, 7,626 and 15,455 before. Their p50 was within 0.2 ms. The new program also had the flush that waits for its round.
- A stream runs without rounds for up to two samples at its start, and then for one in 65.
- A load that swings by over a tenth between samples is often taken for callers who wait. It is then served as before.
- Callers who wait are still slowed beside a real stream, or if they keep 256 writes under way.

The tests `FarBeat.IsKeptByAThinStream`, `IsNotForLessThanAWriteForEachOwnerAndBeat` and
`IsSeldomTriedOnCallersThatShareAConnectionAndWait` each fail with their part of the rule taken out.
