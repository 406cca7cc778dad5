# The gateway's request path

Area: gateway. Kind: decision. State: current.

## The problem

Eleven wrong answers and four outages had one cause: a stock library met a redirection or a closed connection, and then
sent commands again in another order, or twice. The nodes had grown special cases for each library ([fences.md](fences.md)), and
these did not converge. Plain clients could not connect at all. So a process on the application's host now takes every
refusal itself. This page is about how it keeps order, and what that costs.

## What the link is

| Option | Why not |
|---|---|
| Plain RESP on a few shared connections | Replies come in one order, so one client's scan delays all the others, and the node's fence for a refused write would hit every client of the connection. No reply can carry a position. |
| One connection to each node for each client | The batches are as small as the clients', and nodes have as many sockets as before. |
| Mutations and queries in a binary form | The gateway would have to know what each command means, and every new command would be written twice. |
| **Frames of 24 bytes around the client's own RESP** | Chosen. The node parses each command a second time. |

At the node, each client of a link gets a guest with the dispatcher and the pipeline of a direct client. The checks that come before
a command runs moved from the dispatcher to `resp/commands/intake`, which the gateway uses too. A header for each request costs more bytes than one for each run of
requests would, but it lets the node refuse a request without parsing it. [Receipts](receipts.md) later added 8 bytes, for a write's number.

## Order

One request at a time for each connection and slot would need no fence. It would also allow one write to a hot tag in each commit, a few hundred a second.
With lanes, 200,000 pipelined `INCR` of one key took 0.9 s.

A lane needs the node's promise that nothing is applied behind a refusal. The nodes gave that for `MOVED` and `CLUSTERDOWN`, but not for
overload: the queue refused one write and went on to the next, and a deletion passes the debt limit on purpose. Searching the queue
for the lane at each refusal would be quadratic just when the node is busiest. Instead the refusal raises the fence at once, and the queue asks about each write as it comes to the front.

Unlike a library, the gateway knows when all of a lane has come back, so one flag lifts the fence. No timer or `ASK` is needed.

A write waits at the gateway for the reads before it, though the node would keep that order too. If the link were lost with both under way,
the write would be uncertain, and the repeated read might show it.

A delayed batch has two ways to land late. On the same owner, the new link ends the old. But the shard may also go to another node and come back while the old link is
still open there, and then no new link to that node need exist. So a write names its epoch. Demanding the present epoch would turn back all writes at each
change of a standby, so the node takes any epoch of its unbroken spell as owner.

A new gateway process is a new sender, and can't end its predecessor's links. At first the old process tried one read of each slot with an uncertain write, and then handed the client over
whatever came of it. One seed in 2,500 restarted the gateway during an outage, and the delayed write landed behind a read. The old process now goes on serving such a client until it has a new link to the owner.

A detour is a tunnel of bytes through another node. The far node sees an ordinary link of the same sender, so the detour needs no fence of its own.

Each rule was taken out in turn, against 27 scripted tests and 150 seeds of random faults.

| Without | Scripts that fail | Seeds that fail |
|---|---|---|
| The fence in the write queue | 2 | 47 |
| A write's wait for earlier reads | 0 | 107 |
| Repeating reads that passed a refused one | 0 | 12 |
| The end of the old link | 2 | 0 |
| The epoch in a write | 1 | 0 |
| The least position in a local read | 2 | 113 |
| Forgetting positions after a scan across shards | 0 | 1 |
| The gateway's own bound of 1.8 s | 1 | 0 |
| A guest's wait for its old link's requests | 0 | 0 |

The seeds never find the two fences against delayed batches, so only the scripts guard those. The test of the 1.8 s first passed without the bound, because
the paused backups found the new write in their sockets when they woke. The last rule is reasoned, and has no test: it keeps a new link from lifting the fence
while a barred write of the old one is still queued.

## What a refusal at the deadline bars

The checker demands that no write succeeds which was sent before an earlier refusal came. The gateway refuses the lane, and bars the slot for all that it has received
when the refusal leaves, and 250 ms more. That failed 5 of 20 seeds. The guess was that the later write had still been in the socket, behind a scan, so the gateway
now reads ahead while a bar is up. About one seed in six still failed. The main cause was that a barred write is itself a refusal, with writes behind it.

Letting each barred write renew the bar would be exact, but a client that never pauses would be refused for ever. That is the problem that made the nodes close
connections. So a barred write bars nothing, its error says why it was refused, and the recording client tells the two apart. No library sends either again by itself.

A second reader measured what that lets through. In 278,000 requests under overload and outages, with an independent recorder, no write passed one that got `-CLUSTERDOWN` at the deadline, and 217 passed a barred one.
Every reply was true. But 8 passed an `-OVERLOADED` at the deadline, which had no 250 ms ([GO2](bugs/GO2-GO3-GO4-gaps-in-a-gateways-order.md)).

Restarting gateways in the lulls then failed 59 of 1,500 seeds, since bars were not handed over. They are now.

## Memory

The link can't be paused for one client, and a reply's size is unknown when the request leaves.

| Option | Outcome |
|---|---|
| Credit for each client | It can deadlock: the reply that the client needs first is sent again, behind later ones that have used up the credit. |
| Drop large replies at the gateway, and ask again | They have crossed the shared link by then, and an update's reply can't be asked for twice. |
| **Each request names the room that it has reserved** | Chosen. A wrong guess costs a round trip. That was about 1.5% of the requests of the fault runs, whose sizes are random. |

A client that left 60 replies of 16 MiB unread kept the process under 155 MB. When 900 did so with one each, 81 got their value and the rest `-OVERLOADED`,
and the process peaked at 1.9 GB, against 1 GiB of replies counted. The difference was not traced.
Refusing at once turned out to hit ordinary readers too, so a client's share now shrinks with the free memory, and a reply that does not fit is waited for ([GO1](bugs/GO1-readers-of-large-values-were-refused.md)).

## Cost

These are from a build at `-O1`, on a machine of 32 cores that others kept at a load of 12 to 32, so only the CPU times mean much.
There were three write nodes, one backup and four threads in the gateway.

| Load | Gateway's CPU for a request |
|---|---|
| `SET`, 32 connections, 1,000 deep | 0.76 to 0.88 µs in eight runs. The best ran at 1.78 million a second, beside 2.18 million without the gateway. |
| `GET`, the same | 0.96 µs |
| The default mix, 100 deep | 3.1 µs |
| A lone `GET` | It added 0.09 ms to the median. |

The write nodes paid 1.34 µs for a write, against 1.19 from direct clients.

The kernel takes 27% of the gateway's time, and cache misses in the table of lanes about 12%. The guess that the misses were in the ring of orders was wrong: with orders of 64 bytes
and prefetching, three alternating runs gave 0.85, 0.81 and 0.79 µs, against 0.82, 0.83 and 0.78 without. That change was dropped. Two things are still to try:
lanes of half the size, and `Runtime::ExpectStream` for shallow pipelines, whose packets are small.

On an idle guest, at `-O2` and with eight write nodes in place of three, a pipelined `SET` cost [1.18 µs](details/benchmarks.md#the-gateway), so the goal of 0.8 is missed. More nodes probably mean smaller
packets for each; that was not profiled. One run of three reached only 1.38 million a second, at the same CPU for each write, and its cause is not known.

## A second round on the cost

The machine was at a load of 50 to 120 throughout, and runs of 5 s differed by a fifth. So the backups' CPU for a write, which none of this changes, serves as a yardstick, and shares of a profile mean more than times.
Such a load also hides the gain of sharing packets: a thread was woken only every 3 ms, so it shared them already.

With the rollout mix the kernel took 41% of the gateway's time, and half of that was in `send`. By the counts of its sockets, a packet cost about 18 µs, as much as 30 writes.

| Change | What it gained by itself |
|---|---|
| A stream's writes and replies share a packet each millisecond | Nothing measurable on that machine: 1.36 µs against 1.39 |
| Each 2 ms, with pipelined reads sharing too in both arms | 1.06, 1.20 and 1.24 µs, against 1.17, 1.31 and 1.39. Kept, without the reads, and timed so that a packet leaves just before the nodes' beat |
| Orders get lanes only once something needs them | The table of lanes was 8% of the profile of `SET`, and its prefetching 5%. Now they are 0 and 3% |
| Small requests lie in chunks that go in order, with no atomic counts; routes are cached | Keeping and releasing them, with the allocator, fell from 13% to about 6% |
| All but the 2 ms | The rollout mix took 1.16, 1.26 and 1.39 µs, against 1.32, 1.35 and 1.43. `SET` took 0.72 to 0.75 µs at 1.8 to 2.0 million a second, against 0.80 to 0.90 |

| Tried or weighed, and left | Why |
|---|---|
| Pipelined reads share those packets too | No gain: 1.17, 1.31 and 1.39 µs, against 1.16, 1.26 and 1.39 |
| The whole loop rests between turns, by one call of `Runtime::ExpectStream` | It gained 4 to 15% more, but a lone read beside a stream would lose up to 2 ms |
| Mutations in a binary form on the link | Parsing, finding the command and hashing the slot are 3 to 5% of a write node's profile, about 0.08 µs. The gateway would pay part of that to encode them, and rights would be checked in two places |
| One frame for a run of requests or replies | Frames are 3% at the node, and under 2% at the gateway |

What is left for the rollout mix is half kernel: each thread sends to each node, and to each of 96 connections. Packing the clients onto as few threads as the load needs should be the next step.

## A node that answers in lumps

The test of an overload through a gateway failed on 6 of 20 seeds, also before receipts, which were blamed at first. A trace showed a wait of 248 ms with 2,900 requests under way for each client.
An overloaded node answers in lumps, and the gateway took the wait of the last reply for that of the link, though it is the shortest of its lump. So its window closed up to a second late.
On a link with over 1,000 requests it now counts from when that request was sent. None of 60 seeds fails.
