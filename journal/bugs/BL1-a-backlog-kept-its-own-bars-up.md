# BL1. A backlog kept its own bars up

Area: gateway. Kind: bug. State: fixed.

**Found by** a fleet run. All servers lost power for 9 s under 2M writes a second. Every shard served again 8 s after
that, yet until the load ended each generator got about 55,000 `-CLUSTERDOWN` a second, and few writes through. One thread
of its gateway was fully busy all that time. No answer was wrong.

**Cause.** An outage that outlasts the deadline leaves a [bar](V5-writes-passed-refusals.md) on nearly every slot of every
connection. Each barred write renews its bar. A bar ends, or begins to leave writes out, only on proof of a pause: the
client has read its refusals, no output is queued, and its socket is empty. A client with a backlog of a million writes,
which repeats each refused one after 10 ms, never gives that. If the gateway is the slower, its input is always full. If
the client is, its output is. So the refusals make the load that keeps them up, for as long as the client goes on.

Refusals were dear too. The bars of a connection were a tree of up to 16,384 nodes, which each barred write searched twice
and each tick walked. That was 46% of the gateway's time. The fleet's gateways refused more slowly than new writes came,
so there a client might not have got out even with no repeats.

**Runs.** One busy machine, so the figures are hints, and each is one run. `tercet local up --tls --shards 64`, and
`tercet bench --through gateway --threads 1 --connections 16 --tick 2ms --timeout 20s --rate 200k --meters 400000`. All
nodes were killed for 14 s. At 100k a second, with 20,000 meters and no TLS, the old program recovered by itself in 8 s.

| Change | After the nodes were back |
|---|---|
| None | Still 200,000 refusals a second after 32 s, and hardly a write was left out |
| The gateway [reads to the socket's end](../patches/read-to-end-first.patch) before it refuses | The same after 21 s |
| That, and bars in a flat table | After 27 s all writes were still left out. The gateway was mostly idle, and replies waited for the generator |
| The flat table alone | Still 150,000 errors a second after 27 s |
| The generator backs off, with the old gateway | No error after 7 s, and the backlog was gone after 10 s |
| It backs off, and the flat table | No error after 6 s, and the backlog was gone after 9 s |

**Kept.** The flat table, and the generator's back-off, which the manual asks of every client. After a write's
`-CLUSTERDOWN` from a gateway, a connection sends nothing until it has all its replies, and for 100 ms more.

**Wrong guesses.** That the gateway need only read faster, or refuse more cheaply: either just moves the queue. The
quarantine played no part, since no connection was closed. Nor is the deadline needed to keep it up: on one machine
the refusals went on while every shard served.

**What remained** until the fix below. A client that does not back off is refused for as long as its backlog keeps a socket full. Not tried:

- Ending a bar after as many bytes as sockets can hold. A library's own buffer has no bound, so a write could pass a refusal.
- Leaving writes out once the cause has been read, with no pause. That would free a client that repeats only
  `-CLUSTERDOWN`, but a long pipeline would get `-UNCERTAIN` where it can now simply go on from its first refusal.
- Counting unread replies exactly. They are now taken to be 3 bytes each, and a refusal has about 150.

During the outage itself a thread is fully busy too, since `RequestQueue::Retry` visits each troubled lane every 2 ms.

**Tests.** `BenchConnection.RestsAfter*`, which fails without the back-off. What remains is shown by
`test_a_client_whose_backlog_keeps_its_socket_full_is_served_again` in `tests/known/test_gateway.py`.

**A second look**, by a tester who wrote none of it. One busy machine, and one run each.

- **The flat table never shrank.** 100 connections were refused on most slots in an outage, and stayed open. Half a
  minute later the gateway held 255 MB, against 37 MB with the tree, and `--memory` counts none of it. `Expire` now
  shrinks a table that is under an eighth full: 33 MB.
  `test_connections_that_were_barred_on_most_slots_give_that_memory_back` fails without that.
- **The back-off costs healthy shards their writes while others stay down.** A write node and two backups of three each
  were killed for 32 s, under 20,000 writes a second. The old generator got 12,000 a second through, each 10 s late.
  The new one got next to none from 18 s to 30 s into the outage, since a connection that rests first waits out the
  deadline. It then caught up, and about as many writes failed in all. Such a gap in a report is the generator's.
- The run above was repeated: the last error came 7 s after the nodes were back, and no answer was wrong.
- Four clients streamed `INCR`s over most slots through a 14 s outage and three reloads. No write passed a refusal or
  ran twice.
- No fault test is eased. Those with a gateway and the generator allow no error at all, so they fail before it would back
  off. The exception stops the gateway, which closes a connection right after its `-CLUSTERDOWN`. The probe is unchanged.

## The fix: a bar ends by position

The first and third of the ways above were built together. Once the client has read a refusal, all that it had sent by
then lies within what has arrived, what waits in the gateway's socket, and the 4 MiB that Linux lets a send buffer hold.
When dispatch passes that place, the client has heard the refusal, as if it had paused there. A pause still gives the exact
place, and so ends a bar sooner. Both go through `BarredSlots::OnSentAtMost`.

What the client has read is now also known by bytes. At 3 bytes a reply, one that always had 100 KB unread seemed never
to have read the last 33,000.

A barred connection used to be read up to 128 MiB ahead, in search of a pause. Each such byte is one more that must be
refused, so that search now ends at 4 MiB.

**What it gives up.** A write that a library still holds in a buffer of its own, over 4 MiB behind the socket, runs though
the library has read an earlier one's refusal. That is [V5](V5-writes-passed-refusals.md), which no server can see.

**Tests.** `tests/ops/gateway/test_backlogs.py`. Both fail on 0.6.0, where the clients were still refused after 20 s.

A tester (a model) showed that this widens V5. For a client on another machine, "read" can only mean delivered. So in a
remote redis-py pipeline, a write 10 MB behind a refused one of its slot now succeeds, though the library has read no reply.
Release 0.6.0 refused it at 10 MB, and let it pass at 50 MB.
