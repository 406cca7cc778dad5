# Beats for a cluster whose links are long

Area: speed. Kind: decision. State: current.

Owners now [flush when a round is in](flush-when-the-round-is-in.md), and the beat [may be 16 ms](beat-by-the-cost-of-packets.md).
That replaces the second and third points of the rule.

**Result.** A stream over many far owners now keeps a beat of 8 ms from the gateway to the replies. That saves a seventh
of the owners' packets and a quarter of the gateways', but only about 3% of the CPU. **The goal of 10 µs a write is
missed, and fewer packets can't reach it.** The trials also found that the load generator itself overloaded gateways
with TLS.

## The questions

[The first trial](wide-clusters.md) changed one beat at a time, and none governed the packets. By the code, five things
each send on their own schedule: gateways, flushes, replies, lookups and the backups' feed. Which links carry the packets
at the fleet's shape, where does a lone write wait, and what does slowing all five together gain and cost?

One machine can count the packets. But there they cost a tenth as much, and this one's kernel can't delay them. So the
trial has 35 machines, with each owner's load and links as in the fleet, but 12 owners and not 30.

The first cluster's trial had a fault: once both members had raced, they went on racing under every later rule. So we
asked a second: does the built rule gain as much against the true default, with TLS, and at a light load too? And do
racing, rests or a slower feed of the backups add to it?

## Method

Each cluster had six write machines of four cores with two nodes each, nine merge nodes and twelve backups of two cores,
and seven application hosts with two gateways and two generators each. There were three zones, 128 shards and 150 million
keys. Under a steady rollout mix, a rule changed every 6 or 7 s, and the first second of each turn was left out.
[One patch](patches/five-beats-by-file.patch) and [a second](patches/far-beat-by-file.patch) read the rules from a file,
and time each hop. Packets are from `ss`. Both clusters together took 53 core-hours, of which 5 went to a run whose
generators missed their start. No answer was wrong in any run that was summed up.

The machines are virtual, and send their packets through tunnels on their own cores. Their least round trips were 1.2 to
2.8 ms. In most turns some machine had 40 to 65% of its time stolen, and in each cluster the judge emptied one write
machine for that. So **latencies swing more between turns than between rules.** The counts are steady.

## What an owner sends

These are for each second, under the default rules with TLS, at 400,000 writes a second. They are means of the twelve
write nodes, of which two probably had no shards by then.

| To | Packets with data; bare ACKs | What they carry | Does a write wait for it? |
|---|---|---|---|
| 23 links of gateways | 3,030; 940 | Replies, in more than one packet for each of 115 flushes | For one a flush |
| Standbys and their owners | 1,730; 310 | About 660 frames of records, and 450 acknowledgements | Yes |
| | | 790 questions and 290 echoes, of which some share a packet | No, but reads do |
| Backups | 880; 210 | 410 frames of committed records, answers to their readers, and lookups | Only for lookups |
| Merge nodes | 540; 90 | Most of 860 batches of keys, and hand-offs | Half of the keys are lookups |
| Among all those | About 320 | Watermarks and their replies 250, heartbeats 25, clocks and the controller 40 | No |

An owner synced 240 times a second and a backup 60. A backup sent 1,500 packets with data, mostly for reads, a merge node
1,400, and a gateway 4,000. With no load a node sends 200 to 300, and all 33 used one core together.

So what no client waits for is about a tenth of the packets. We had guessed a third.

## Where the time goes

Medians in ms, under the default rules. The loaded column is the turn above. The hops are timed apart, to within a fifth,
and so don't quite add up.

| A lone write | The limit | No load | Under load |
|---|---|---|---|
| To the owner and back, through the gateway | 2.1, a round trip | 2.1 | 8.5, where a bare round trip took 3.8 |
| Until the flush | 0 | 0.1 | About 6, from the first cluster |
| To the standby and back, with both loops' turns | 2.1 | About 2 | Up to 13, for the slowest of a flush's standbys |
| From the standby's log to its sync | 0.6 | 0.6 | 3.5, of which the sync takes 1.7 |
| In all | 4.8 | 7 | 32 |

No one hop is at fault. Each waits for a loop or a tunnel that is waiting for a core: an owner's loop ran for 43% of the
time, and was ready without a core for 21%. A pipelined write took 46 ms.

| µs a write, without TLS, at 800,000 a second | Write nodes | Backups | Merge nodes | Gateways | All |
|---|---|---|---|---|---|
| In the program | 6.5 | 2.8 | 1.6 | 1.9 | 12.8 |
| In the kernel | 3.2 | 3.0 | 3.6 | 4.0 | 13.8 |

Those are two turns of the first cluster, with merges under way and the generator's fault that is told below. The program
alone passes 10 µs on these machines. An owner's loop spent 27, 31 and 39% of its time in the program at
243,000, 400,000 and 800,000 writes a second with TLS, and 12% in the kernel at each. That is about 2.5 µs for each write,
on top of a third of a core that any stream costs. We did not get a profile of that third.

## The rule

A gateway's thread counts its links that are in use and whose least round trip is 1 ms or more, as the kernel measures
it. With eight of them, and a stream:

- It reads patient clients every 8 ms, and marks their writes with `kUnhurried`, which older nodes ignore.
- An owner flushes such writes every 8 ms, whether or not its last flush has committed. Any other write brings the flush
  forward to the short beat.
- The owner holds their replies for up to 6 ms while they leave gaps, and replies to reads go with them.
- The gateway reads those replies as they come.

So one machine, a near network and a narrow cluster are as before. So is a client that waits for each reply or each batch.
The price is paid by a client with a sliding window on far links whose packets are cheap. By reasoning, its round trips
grow by up to 10 ms. That was not measured.

The second cluster, with TLS. Each cell has the turns in order.

| | Default | The rule | The rule, with replies read in the rounds |
|---|---|---|---|
| **400,000 a second:** thousand packets from owners | 93, 92, 92 | 77, 79, 79 | 78, 79, 75 |
| From gateways | 62, 60, 60 | 45, 45, 44 | 49, 47, 46 |
| µs a write | 46.1, 42.0, 43.2 | 43.3, 42.6, 41.2 | 43.6, 41.0, 41.7 |
| A lone write's p50 | 32, 34, 39 | 28, 31, 30 | 29, 30, 34 |
| A pipelined write's p50 | 46, 46, 50 | 50, 43, 44 | 55, 50, 63 |
| Its p99 | 85, 154, 150 | 97, 74, 97 | 99, 119, 252 |
| **800,000 a second:** thousand packets from owners | 73, 67, 61, 68 | 62, 59, 56, 60 | 62, 62, 61, 66 |
| µs a write | 23.5, 26.5, 26.0, 26.0 | 25.4, 27.5, 24.6, 26.4 | 24.6, 25.6, 26.3, 25.7 |
| A pipelined write's p50 | 103, 120, 141, 95 | 108, 118, 139, 99 | 150, 104, 100, 106 |
| Its p99 | 256, 270, 295, 172 | 244, 295, 319, 215 | 360, 256, 279, 315 |

**At 800,000 the rule gains nothing but packets.** The owners, probably ten, were nearly full there, and a late owner already
waits for its last commit: it flushed 80 times a second under either rule. At 243,000 a second, other writes brought nearly
every flush forward, probably since a thread had too few under way to count as a stream.

## What else we tried

All but the last two rows are from the first cluster, without TLS, at 800,000 a second. Most of its turns raced by mistake,
the default's too. There the default took 24.3 to 24.5 µs and all five beats at 12 ms took 20 to 21.5 in their quieter turns,
which overstates the gain.

| Change | By itself |
|---|---|
| Backups' feed every 48 ms, and watermarks every 300 | 2,000 packets fewer of 58,000. Not kept |
| Backups' reads wait 48 ms | None fewer. Most are of thin readers, which are served at once |
| Lookups wait for a beat of 4 or 12 ms | A fifth fewer batches of keys. Not kept |
| The owners' beat alone, 12 ms against 4 | 69,000 packets to 57,000, and 0.3 to 0.5 cores of 6.4 |
| Replies held for 10 ms, against 2 | 65,000 to 57,000. Kept, at 6 ms |
| The gateway reads its clients every 12 ms | Gateways took 3.5 cores, against 4.4 to 4.8. Kept, at 8 ms |
| A lone write flushes at once; lookups are hedged after 8 ms; syncs are 3 ms apart | None showed |
| Beats of 8, 12 and 16 ms | 65,000, 57,000 and 53,000 packets. The p50 was 47 to 53, 58 or more, and 62 to 65. So 8 |
| Both members race | Nothing showed in the second cluster, whose latencies were then the generator's doing |
| Nodes always rest 1 or 2 ms between turns | Likewise. In the first, 2 ms saved a tenth of the write nodes' CPU, and cost a lone write 3 to 5 ms |

## The generator dialled its gateway without pause

With TLS, the gateways took 5 to 10 cores, and more the longer the replies took. Turns had medians of 60 to 520 ms. We
first blamed small TLS records, and a longer tick for the generator did not end it. A profile there showed over half of a
gateway's time in handshakes. One host had opened 64,000 connections in ten minutes.

`tercet bench` takes 100 ms of silence on any connection as a sign that the slot map has changed, and then asks for the map
every 10 ms, on a new connection each time, in each thread. On such links every `RANGE` takes that long. The handshakes
slowed both ends, which made more silence. A gateway's map never changes, so the generator now asks it only every 2 s, or
after an error. The gateways then took 5.3 to 6.6 cores whatever the latency.

[Run 3 of the fleet](fleet-of-0.6.0.md) had TLS and that generator, and run 2 made the connections without the handshakes.
We infer that this was part of run 3's overload and of its 41 µs.

## Tests

Each test of `FarBeat` and `HeldFarReplies` was seen to fail with its part of the rule taken out, and the generator's test
with the old program. `FarBeatRun` marks every write under faults, and 60 more seeds passed so. The simulator has no rounds,
so only the clusters have run the gateway's part at 8 ms, and with no fault but the judge's moves and one restart of a
write machine. Nodes of 0.5.0 ignore the mark by their code. No mixed cluster has run it.

## What is left

- **Thin readers.** A connection with some tens of reads a second is not patient, so each read has its own question, echo
  and batch of keys. Those are now about half of the packets between nodes. Making them wait would slow an operator.
  [Most of them now do wait](thin-readers.md), and a stream is also [known by its rate](streams-by-rate.md).
- **TLS** adds about a tenth of a core to each owner's loop and to each gateway. Its cost in a local profile is flat, and
  goes by the records and not the bytes.
- **Fewer, fuller nodes** are the one large lever, since a third of a core for each owner does not depend on its writes.
  But on these machines an owner with TLS is slow at 67,000 to 80,000 writes a second.

## Tried by a model that did not write it

Ten owners ran as real processes behind `slow_wire`, with 1 ms each way, so the rule switched on. The earlier program and
the new one ran at the same time on a busy machine, so these are hints. Each cell has the medians of four rounds.

| | Before | With the far beat |
|---|---|---|
| A lone `SET` beside a stream of 40,000 writes a second, in ms | 13.9, 18.2, 12.9, 15.3 | 11.2, 15.1, 10.9, 12.9 |
| A lone `GET` there | 11.4, 17.0, 11.4, 13.5 | 8.2, 12.3, 7.7, 9.8 |
| The stream's own writes | 22.5, 28.9, 24.1, 24.1 | 23.0, 25.9, 23.6, 23.8 |
| One client with a window of 400 writes, in thousands a second | 21.0, 24.4, 24.8, 23.2 | 21.5, 25.1, 24.9, 24.0 |

That client was seldom put on the beat. Without the delay the rule stayed off. With the rule on, an owner's kill paused
writes for 0.3 s and its freeze for 0.7 s, with no error, no wrong answer and no reply missing.

**A false alarm.** Run one after the other, the new program first looked three times slower. The machine's load had
halved between the two runs, and the delaying process waits for a core too.
