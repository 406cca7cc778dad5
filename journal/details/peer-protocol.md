# The peer protocol

Area: gateway. Kind: reference. State: as of 016d6a7b.

Nodes, controllers and admin commands exchange one-way messages and calls over authenticated TCP links (`src/peer`).
Delivery is best effort: the protocols above bear messages that are lost, late, repeated or out of order, and the
simulator causes all four. Integers on this page are little-endian.

## One port

| First bytes | Goes to |
|---|---|
| `0xF7` | The peer protocol |
| A line such as `GET /metrics HTTP/1.1`, with any method | The HTTP server, which answers `GET` and `HEAD` |
| Anything else | The Redis server, which also takes [gateways' links](#a-gateways-link) |

A first line must be complete 10 s after its first byte. A connection that has sent nothing may wait an hour on a port
that serves Redis, as client pools do. At most 16,384 connections wait; the oldest makes room.

## Handshake

```
dialler:   greeting             proof
acceptor:            greeting          proof or refusal
```

| Part | Fields (bytes) |
|---|---|
| Greeting | `\xF7TERCET\n` (8), the newest [version](../../docs/formats.md) that it speaks (2), how many earlier ones it speaks too (2), nonce (32) |
| Proof | verdict, 0 unless refusing (8), identity (56), MAC (32) |
| Identity | node, incarnation, machine, zone, cluster id, lane, the node that the dialler wants or 0 (8 each) |

The MAC is HMAC-SHA256, keyed with the secret, of both ends' magic and versions, the sender's side, both nonces and the
identity. From version 3 of the link on, the key is the secret [without stray characters](../../docs/cli.md). The secret never crosses the network, and a stranger who dials learns only the versions. The link has the newest version that both ends
speak. An end with no version in common, another secret or cluster, or the wrong node at an address, is refused, and both ends log the cause. A stranger has 5 s for each
step.

From version 3 of the link on, an end that comes to sign with [another secret](../../docs/security.md#changing-the-secret) sends its MAC again in a frame, keyed with that one.
An end closes the link once it no longer accepts the secret that the other proved last. A command's first frame may be such a proof by its admin key: the public half, and an Ed25519 signature.

The handshake proves who opened a link. Only TLS hides or protects the bytes after it.

## Frames

A frame is the body's length (4), a kind (1), a message type (4), a call id (8), and the body. The type is the FNV-1a
hash of the message's name, and the body is [protobuf](../../docs/formats.md#the-encoding).

| Limit or fault | Outcome |
|---|---|
| A body over 72 MiB | The sender refuses it; a receiver closes the link. |
| 288 MiB queued for one peer and lane | The link is reset. |
| 1,048,576 calls waiting | Further calls fail as overloaded. |
| A malformed frame or body | The link closes. |
| An unknown message type | It is counted, and a call gets an error. The link stays. |
| A link breaks | Its calls fail at once. |

## Timeouts

A call's timeout counts only time in which nothing moves, so a large record crosses a slow link once, however long that takes.

| When | The caller |
|---|---|
| Half the timeout has passed | Sends a *mark*, which queues behind the request. Its *echo* proves that the request has arrived. |
| The server has then had the other half | Sends a second mark. Its echo queues behind any reply, so if it comes first the call fails. |
| An echo is awaited | Waits while the link is heard from, and fails the call if it falls silent for the timeout. |

Messages that carry a manifest are not repeated while the link has a backlog, and nor is a read whose long answer has begun to arrive. A controller
does not replace a proposal while its owner reports that records are on their way.

## Links

Each peer has two lanes, each a connection of its own: *live* for the log and control, and *bulk* for files and for [records over 1 MiB](log.md#large-records). Either end
may dial. If both do, both links stay, and each end keeps sending on one of them, so order holds. A link from a new
incarnation closes those to the old one. If two running processes claim one name, the one at the node's listed address
wins, and the other is told so. A link that is not watched closes after two idle minutes.

## Suspicion

A node watches the nodes with which it shares a log or files. Traffic is its own heartbeat: a ping goes only on a
watched link that has sent nothing for a quarter of `suspect_after`, and any input, even part of a long frame, is answered
within that time. Silence is counted in ticks of the process's own loop, so its own pause counts against nobody.

| Event, with `suspect_after` at 400 ms | Outcome |
|---|---|
| Reset or refusal | Suspected at once. |
| A watched node is silent for 400 to 450 ms | Suspected. |
| Output is unanswered for 200 ms | The sender says so, and the other end stops counting its messages as signs of life until it is heard again. So both ends notice a one-way partition. |
| Output or a dial is unanswered for 1 s (bulk: 2 s) | The link is dropped and dialled again, rather than left to TCP's growing waits. |
| A dial fails | The next comes after 20 ms if messages wait. Otherwise the wait doubles, up to 250 ms for a watched node and 1 s for another. |
| A node has been unwatched, unlinked and unused for a minute | It is forgotten, and no longer suspected. |

## A gateway's link

Each thread of a [gateway](request-paths.md#the-gateway) keeps one link to a node for each login that its clients use. A link holds no secret of the
cluster, and has the rights of a client with that login. The welcome lists those rights, and comes again when they change. A node closes the link if the login is no longer valid. Its two ends are `src/gateway/link` and `src/resp/connection/links`.

It begins as a Redis connection whose first command is `tercet.link GREETING`, so an older node answers with an error that the gateway can explain.
The greeting has the login, a random *sender* id and a *generation*. A node takes links once the cluster has reached version 3. All that follows is frames.

| Field (bytes) | In a request | In an answer |
|---|---|---|
| kind (1) | Hail, request, or which writes are [settled](receipts.md#how-long-they-are-kept) | Welcome, beat, chart, reply, refusal, needs-room, sightings or roll call |
| flags (1) | Writes; leads its lane; RESP3; from a backup; local; sent again in doubt. With "settled": the client has left, so drop its scans that wait for their rate | For a write: no earlier sending was applied; the node does not now hold writes until the beat |
| room (1) | The reply may take 2 to this power bytes | |
| code (1) | | Why it failed |
| size (4) | Of the body: one command or a whole transaction, in RESP | Of the body: the reply in RESP, or nothing for `OK` |
| client (4), sequence (2), slot (2) | Name the request | The same |
| mark (8) | For a write, the epoch by which it was routed. For a local read, the least position. | A position of the shard's log that covers the reply, or the room needed |
| number (8) | Names a write in its [receipt](receipts.md) | The node's clock |

One client's answers come in the order of its requests, and those of different clients pass each other. A request that can't start waits at the
node with its own client's, so the link is still read. Past 32 MiB of such requests, they are refused and wait at the gateway.

### Order

A *lane* is one client's requests for one slot. Three fences keep its writes in order.

| Danger | Fence |
|---|---|
| A write passes one that was refused and will be sent again. | A refusal makes the node refuse the lane's later writes, even those in its queues. That ends with a request that *leads*, which the gateway sends once all the others have come back. |
| A delayed write arrives on a link that the gateway has given up. | A sender's new link closes its old one before the welcome. A client's new requests wait until its old ones have ended. |
| A delayed write arrives after its shard has left the node and come back. | The node refuses a write whose epoch is older than its present spell as owner. |

### Silence and detours

The gateway hails each node once a second, and a node with unanswered requests sends a beat every 100 ms. A hail may ask for the *chart*,
which is the owners, the backups and their addresses. The gateway asks one node a second, one every 20 ms while a request waits, and any node that has refused a slot.

Each hail also has the gateway's id, where it listens, and whether it has stopped. One with a [new folder](quarantine.md#a-new-folder) asks for *sightings* of the others.
The node then sends a *roll call* on all links, and a gateway that hails with its number is known to be alive.

| Event | Outcome |
|---|---|
| A node is silent for 300 ms | New requests wait at the gateway. |
| It is silent for 1 s, or 3 s with over 1,000 requests under way, or the controllers call it down | The link is closed. Its requests are sent again, the writes as being in doubt. |
| The controllers call it down, and the link has no request | The link is kept for 10 s, so that a stall costs no handshake. |
| Many links are wanted at once | A thread dials a node 4 at a time. |
| A dial fails, and the controllers call the node up | Every second dial goes to another node, which greets the first and then copies bytes both ways. |
| A link is relayed | The gateway tries the direct way every 5 s. If that fails it reports a detour, and otherwise it changes over between two requests. |
| A gateway is silent for 60 s | The node closes the link. |

## TLS

TLS 1.2 or later lies beneath all three protocols (`src/posix`), so a port is all TLS or all plain. A plain client on a
TLS port is told so in its own protocol. A dialler checks the server's chain against the CA file, and its name or IP
against the address dialled. Client certificates are asked for only if they are required. [Security](../../docs/security.md#tls) has the
flags, and how to renew certificates.
