# A gateway serves a stream in rounds

Area: gateway. Kind: decision. State: current.

## The problem

A stream's writes already shared a packet every 2 ms. But each read sent its link's packet at once, each client's packet woke the thread, and so did each reply of each node. The rollout mix has one read for 25 writes, which was enough to undo the pacing: at 100,000 writes a second a gateway woke 60 to 90 times for 1,000 writes.

## Options

| Option | Outcome |
|---|---|
| The whole loop rests between turns | Lone clients would wait too. It is used only for [crowds](gateway-crowds.md) |
| Nodes hold replies until a beat | A node can't tell who waits for a reply, and it needs a new flag. Once requests arrive in one packet, their replies leave in few anyway. Not built |
| Tell a client with a fixed window from a free stream by how promptly it follows replies | Once paced, a dense stream looks prompt too. Not built |
| **Patient clients and their links leave the loop's main epoll set, and are read in rounds** | Chosen |

A client is patient if it has sent a command within the last second while it was owed the replies to an earlier call. A link is read in rounds only while it carries nothing for any other client. So a client that waits for its replies meets no delay, whatever else its thread does.
A round comes a millisecond before each beat of the nodes, for which writes would wait in any case. If a beat's input takes over 0.7 ms, it would miss that beat, so a second round comes halfway.

Three exceptions keep rounds from capping a rate. Inputs that could fill a socket, and batches of 16 reads, end a client's patience for a second. And a writer's first 64 inputs are read at once, since the admission queue knows a client with a pace of its own by its small inputs.

**The price.** A client that keeps 2 to 15 reads in flight beside a stream takes up to 8 ms for each round trip.

## Each change

These are local trials, as in [gateway-threads.md](gateway-threads.md): 100,000 writes a second, three runs. Each row adds to the one above.

| Change | Gateway, µs a write | Median read, ms |
|---|---|---|
| Before | 4.89, 4.67, 4.61 | 4.6 to 5.7 |
| Rounds every 2 ms, on four threads | 4.22, 4.24, 4.17 | 6.0 to 6.3 |
| Packing | 2.52, 2.57, 2.59 | 6.3 to 8.4 |
| One round a beat while thin, with the links' packets first | 2.33, 2.51, 2.41 | 9.0 to 10.1 |
| Fewer than eight replies wait for the rest of their round | 2.26, 2.44, 2.35 | 8.6 to 9.6 |

In one earlier run, links carried 431 packets for 1,000 writes before, 81 after the third row and 42 after the fourth. The p99s of that machine were noise.

## What is left

At 300,000 writes a second, `send` is 23% of the gateway and `recv` 12%, mostly on clients' sockets. Parsing is 6%, and no other function has over 3%. All copies together are about 4%, so none was removed.
At the owner, frames, remote sessions and replies are about 5% of the loop outside the kernel.

## One slow owner

Replies keep their order, so they all wait for it. Requests do not: those for other owners are sent and applied until 8,192 or the client's part of the memory are outstanding, or the oldest has waited half a second at a node that still answers. Only a write behind a read of its own slot waits, and whatever follows a scan across shards.
`GatewayThreads.ASlowOwnerHoldsUpOnlyRepliesAlsoWhenAMoveIsDue` checks that.

## Fewer rounds

This replaces the second round in each beat, and the rule about fewer than eight replies. At 750,000 writes a second on
two threads, a local trace had 69,000 receives and sends a second. Half were on the sockets of clients that only read,
which had 1.4 reads in each round.

| Change | Why |
|---|---|
| One round a beat. It begins as early as its cost requires, 1 to 3 ms before the beat, and yields every 0.8 ms | It halves the receives, and the acknowledgements that each sets off. Nodes work on the first packets meanwhile |
| Clients that only read are read in every second round | Their packets carry least. It adds 2 ms to their median. [Taken out later](#readers-in-every-round) |
| A link with 512 requests under way is read at once | That gives writes back the wait that the first row adds |
| Replies leave once all of one round's are there, or after about 4 ms | One send for each round, and no wait for the next. Batches of reads get the same |
| One batch ends a client's patience for a beat, and a second for 100 ms | The reads behind each `RANGE` had passed for a batch, and so a few clients always had packets of their own. After a stall every client did, for a second |
| A node holds a stream's replies while they leave gaps, for 2 ms at most | Each of an owner's eight standbys freed a few replies of every link |
| Connections with TLS move between threads too | They had kept a gateway on all its threads. Not timed |

A thin load, as a local trial of one run each: eight owners, and 5,000 writes a second of the mix on each link.

| Build | Packets with data a second, to an owner | From an owner | Read p50, ms | Gateway, µs a write |
|---|---|---|---|---|
| Before | 251 | 488 | 7.7 | 3.5 |
| With the first five rows | 391 | 385 | 0.7 | 5.0 |
| With the node's hold, on links in rounds | 251 | 264 | 0.8 | 4.7 |

**Thin readers leave the rounds, which we had not foreseen.** A client is patient only if it sends while it is owed a
reply. The old rounds delayed replies enough to keep that so. Now a reader at 90 reads a second on a near cluster is served
at once, ten times sooner and at a price in packets. Where a read takes milliseconds it stays patient. The hold was then
extended to links that such readers keep out of the rounds, which was not timed.

Requests still leave for an owner every 4 ms, though it may flush every 12. A gateway could read thin writers only before
the long beat. But an owner shortens its beat without notice, and judges by the rate of arrivals, so that was not built.

## Readers in every round

Such readers also wait at the node, so the second round made them wait twice. It was timed by itself in local pairs, side by
side on a busy machine, and [taken out](patches/readers-in-every-second-round.patch).

| Writes a second | All servers, µs a write: every second round | Every round | Read p99, ms: every second round | Every round |
|---|---|---|---|---|
| 150,000 | 9.16 | 9.14 | 35 | 29 |
| 250,000 | 6.49, 6.45 | 6.54, 6.39 | 60, 54 | 172, 45 |

The machine's stalls set those p99s. Two pairs at 400,000 are void, since neither program kept to the rate.
