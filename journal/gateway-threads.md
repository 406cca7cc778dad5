# A gateway packs pipelines onto few threads

Area: gateway. Kind: decision. State: current.

## The problem

Each of a gateway's four threads has its own link to every node, its own wake-ups, and its own receipts in each record. Under the rollout mix each was an eighth busy, and the links carried 315 to 430 packets for 1,000 writes at 100,000 writes a second. A send costs about 14 µs and a wake-up 26.
One thread cost all servers a tenth less when busy. But one thread can't serve a crowd of unpipelined connections, or a surge beyond about a million writes a second.

## Options

| Option | Outcome |
|---|---|
| Place connections when they open, and never move them | A pool opens all its connections before it sends anything, and a surge comes on connections that exist. So either nothing is packed or nothing can spread. Not built |
| Threads share links | Replies would arrive on one thread and wake another, so only the packets would go. Nodes would still have four senders in each record, or the threads would share numbering under a lock. Not built |
| One thread decides, and others only read and write sockets | It caps a gateway at one thread's parsing. Not built |
| [Rounds](gateway-rounds.md) alone | Measured below. Spread over four threads, a thin stream does not reach the 256 writes under way at which rounds begin |
| Start with one thread, double when it is full, and deal connections by their ids ([the old patch](patches/after-0.4.0.patch)) | It served a sudden surge at a fifth of the rate, needed one pool of memory for all threads, and moved unpipelined connections too |
| **Every connection has a home, as before. Pipelines are guests elsewhere while there is room** | Chosen |

The chosen rule needs no dealing and no weights. A full thread sends all guests home, so under pressure the gateway is exactly what it was before. Clients that send one command at a time never move, so a crowd uses every thread, and most lone clients have a thread that no stream delays.
Memory counts as load, so each thread keeps its own part.

## A move must lose nothing

A reload hands connections over with only their `ConnectionState`. That forgets when the call began, how the library writes, and what the admission queue has seen, and for a moment nobody watches for a hang-up. That is bearable once in a while, but not every few seconds.

- The tracker's trail, the call's shape, the pace and the card move too. The kernel's watch stays on the socket throughout.
- A connection moves only when all its requests are answered, so receipts and lanes have nothing to carry.
- One with a transaction, a watch, a doubt, a bar or a refusal that it has yet to learn from stays until that is over.
- A client that does not stream moves between two of its calls. A stream is paused until it has drained. If no reply comes for 100 ms, the pause ends, so one slow owner does not hold up the requests for the others.
- Connections with TLS stay, since `Connection::Loosen` takes only plain sockets. They got rounds, but no packing, until [their transport moved too](gateway-rounds.md#fewer-rounds).

Seeds move connections at random, by the chaos site `gateway.move`.

## Numbers

These are local trials: five clusters side by side on a machine at a load of 200, each with three write nodes, 64 shards, and 100,000 writes a second of the rollout mix. Each cell has three runs, in µs a write.

| Build | Gateway | Write nodes |
|---|---|---|
| Before | 4.89, 4.67, 4.61 | 7.60, 7.55, 7.64 |
| Rounds alone | 4.22, 4.24, 4.17 | 7.43, 7.29, 7.49 |
| With packing | 2.52, 2.57, 2.59 | 5.62, 5.98, 6.07 |

The write nodes of the last row also had longer beats, so only the gateway's column shows packing by itself. Packets on links fell from 431 to 81 for 1,000 writes in one run.

At 300,000 a second that machine gave no clear gain: 1.38 and 1.22 µs against 1.40 and 1.63. Its threads waited so long for cores that they batched by themselves, and they spread again and again.

## Wrong guesses

- **Two full samples of 10 ms mean a full thread.** On a busy machine one preemption passed for that, and 96 connections made 206 moves in 9 s. A thread must now have computed for 20 ms, or have lacked its core for 150.
- **Packing again two seconds after a spread is harmless.** With starved threads the cycle repeated, and two runs of four had a write p99 of 152 and 410 ms where the old program had 88 in the same run. The wait now doubles, up to a minute, while spreads follow packings closely.

## What was tried afterwards

**Moves on real threads.** A gateway built with ThreadSanitizer was changed to move every connection every 10 ms. Its clients had torn commands, transactions, watches, changing logins, scans, backup reads, unread replies and `CLIENT KILL`. Meanwhile it was reloaded and stopped, and a write node was killed, once in a cluster of 0.5.0.
In three runs with about 30,000 moves, no race was reported and no reply was lost or out of order. All 259 repeats of a write whose reply was unread got `-UNCERTAIN`. `CLIENT KILL ID` found no connection five times, but only in the runs with reloads ([SE2](bugs/SE2-a-kill-missed-a-client-in-a-hand-over.md)).

**A surge.** From 200,000 to a million writes a second, at a load of 70, the old program took 367,000 and 343,000 in the surge's first second, and this one 383,000 and 356,000. That machine gave no more, so a surge beyond one thread on an idle machine is still untimed.

**The tests.** Thirteen rules of moves and links were each switched off, and eleven made a test fail. Nothing checked that a watch, a transaction, a bar or a doubt keeps a connection where it is, since a move would carry those anyway. The first two now have a test. The test of a stream that moves all the time had counted an idle client's moves.
