# BL1. A backlog kept its own bars up

Area: gateway. Kind: bug. State: open.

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

**What remains.** A client that does not back off is refused for as long as its backlog keeps a socket full. Not tried:

- Ending a bar after as many bytes as sockets can hold. A library's own buffer has no bound, so a write could pass a refusal.
- Leaving writes out once the cause has been read, with no pause. That would free a client that repeats only
  `-CLUSTERDOWN`, but a long pipeline would get `-UNCERTAIN` where it can now simply go on from its first refusal.
- Counting unread replies exactly. They are now taken to be 3 bytes each, and a refusal has about 150.

During the outage itself a thread is fully busy too, since `RequestQueue::Retry` visits each troubled lane every 2 ms.

**Tests.** `BenchConnection.RestsAfter*`, which fails without the back-off. What remains is shown by
`test_a_client_whose_backlog_keeps_its_socket_full_is_served_again` in `tests/known/test_gateway.py`.
