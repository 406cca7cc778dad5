# The quarantine of repeated writes

Area: gateway. Kind: reference. State: as of 016d6a7b.

## Timeouts

A library that stops waiting does not stop the write, so treat a timeout like `-UNCERTAIN`.

valkey-glide waits only 250 ms by default, which is shorter than the failover of a frozen or silent node. Its calls then fail with a timeout, but it sends nothing twice
and returns no wrong result. To sit out failovers, set its `requestTimeout` above the gateway's deadline.

Other libraries hang up after a few seconds, and send their whole pipeline again on another connection. Ruby's `redis`, go-redis and redis-py 8 do so by default, and Jedis does for single commands.
Some of those writes may have been applied, so the gateway [fences](#lost-connections) their keys. A timeout above the gateway's deadline avoids that.

go-redis 5 keeps a connection that has timed out if its pipeline already had a nil or an error, and gives the late replies to other commands. So a client that has not named its library gets such a reply only with the rest of its pipeline. If it keeps sending while replies are due, only the first nil of its reads waits, and the first of its `IFNEWER` writes. A client that sends `CLIENT SETINFO LIB-NAME` never waits.
The gateway keeps up to about 32 MiB of replies back, and for no more than 0.8 s unless the pipeline stalls. If an outage stalls it after that, its connection may be closed. If it is only slow, the fault shows, so set `ReadTimeout` above the time that it takes.

## Lost connections

When a connection ends badly, its library may send writes again on another, or go on with half of a transaction. So the gateway **fences** what could be repeated, for ten seconds.
A fenced write gets `-UNCERTAIN ... it was not sent`, and is not run. Like [any refusal](../../docs/commands.md#pipelines), it also bars the writes of its slot that the same connection has sent behind it. Plain reads go on.

| The connection ended | What its sender is refused |
|---|---|
| While its client may have lacked a reply of its last call | Writes to the keys that this call had sent to a node, or to their slots if those are more than a few hundred. `SET IFNEWER` and `DELIFNEWER` pass |
| With a watch | On later connections, transactions with no watch, of that slot or with no key. One that watches other keys of the slot aborts once |
| Inside `MULTI` | On later connections, writes to that slot, or to any slot if it had named none |

Nothing is fenced if the client had sent `QUIT`, or closed in order with every reply read, or hung up within 100 ms of its call's start. In the last case it has cancelled the call or died.
**So no library may be set to time out within 100 ms and send again.** A reset from another machine or container may be the network's, and does raise a fence. A client there sends one when it closes with a reply unread.

The **sender** is one user at one address. On the gateway's own machine it is narrowed to one account in one cgroup, and on a Unix socket to one process. So programs that write the same keys should have [users](../../docs/security.md#users) of their own.
`tercet status` names the sender beside its gateway while writes are being refused, and so does the metric `tercet_gateway_fences`.

### What counts as one call

A library may write a pipeline in pieces, and one piece may be answered before the next is sent. The gateway can tell where a call began only from the habits of a library that gives its name.

| Library | A fence covers |
|---|---|
| redis-py, go-redis and Jedis, which buffer their pipelines | The last call. If that or the one before had 1 KiB or more, also the run of calls that may be its pieces, for 10 s back at most |
| ioredis, node-redis, valkey-glide and Lettuce on the gateway's machine. They never repeat a command whose reply they have read | The commands whose replies may be unread |
| Any other, and those four on another machine or in a container | The connection's writes of the last 5 to 10 s |

### How long a fence lasts

Refused writes never renew a fence. Its time stands still while the gateway restarts, and while a call of its sender stalls. It begins anew if the sender gives up on such a call.
Stalls keep it for a minute at most, unless the cluster has an outage.

A connection that opens under the fence of a watch or a `MULTI` gets its first such call refused for up to ten minutes. So does one later connection for each watch or `MULTI` that was cut off by a reset, or by the gateway's stop or crash.
After a crash that holds for whole slots, and for every sender.

A write also waits, and is refused after 2 s, if its key is in a call whose client has stopped acknowledging replies. So do its plain writes if its sender has a connection at an older process of the gateway, and that stands still.

### What a fence can't stop

No server can tell every repeat from a new write. A repeat still runs:

- after the fence, from another sender, at another gateway, or before a broken link has delivered the first sending;
- if a proxy took its replies for the client, or closed the connection within 100 ms of the call's start, as it may when it is killed;
- if Jedis, which closes every connection with a reset, has lost a reply in one.

Only `IFNEWER` makes those harmless, and the users' rule [`versioned-only`](../../docs/security.md#users) demands it. Likewise a transaction runs without its watch if a proxy closed the idle connection in order.

## Reloads, stops and crashes

Client libraries send again whatever was unanswered when a connection closed, and so could apply a write twice. Each way for a
gateway to end guards against that:

| End | What happens |
|---|---|
| The same user starts it again, with the same `--data` and address | The new process takes over, and no connection closes. Each moves between two commands, with its login, protocol, name, read mode, open `MULTI` and unread bytes. TLS connections can't move, so the old process serves them until their clients close them. If the new process fails to start, or can't use the cluster within 5 s, the old one goes on. |
| SIGTERM | It stops accepting, and serves each client until it pauses, for at most a second. Then it answers `-CLUSTERDOWN` and runs nothing, so that no pipeline is cut short. A second later, it closes the connection at the client's next pause, or after one more second. It exits within 5 s. |
| A crash | Its marker stays in `--data`. The next process answers writes with `-UNCERTAIN` until it has been in touch with the cluster for 10 s, and runs none of them, so that what libraries send again does no harm. An earlier process that still serves TLS connections also refuses writes for 10 s. Reads go on. |

A stop counts as a crash, and exits with 1, if it runs out of time while a request is unanswered or a reply unsent. Otherwise it [fences](../../docs/clients.md#lost-connections) only the clients that are in a transaction,
and recent writers that have replies unread, are on another machine, or last sent 1 KiB or more at once. A take-over fences nobody.

A `SCAN` that spans a restart may give some keys twice, as Redis allows.

## A new folder

A container that restarts may lose its `--data` folder, and with it the marker of a crash. So a gateway that finds its folder new asks the nodes before it runs a write.
They remember each gateway for 15 minutes, also across their own restart.

The start counts as a crash unless every gateway that could have had the same clients is still alive, or has stopped with no fence standing.
Host names, process ids and the clients' addresses play no part. Two gateways could have the same clients if:

| They listen at | And |
|---|---|
| The same port | They are in the same network namespace, and at the same address unless one listens beyond loopback |
| Unix sockets | They are on the same kernel |
| Addresses beyond loopback | Always, since any address may lead to them |

So a new pod whose gateway listens on loopback never pays for the crash of another, while the others pay at each start for those 15 minutes. A gateway that stopped while it had no link to a node passes for crashed.
A new gateway's first write waits a few tenths of a second, or 3 s if a node or another gateway is silent.
Nodes of release 0.5.0 can't tell, and a new folder then counts as a crash.

A volume for `--data` is still better. It spares other gateways' crashes from counting, has no limit of 15 minutes, and remembers lost watches for clients that connect again only after the ten seconds. A folder whose files were copied or restored counts as new, if the file system keeps their times of birth. But a volume that returns to a snapshot is believed, so empty it.

## Memory

`--memory` is half of the container's limit by default, and bounds the requests and replies of all clients together. As it fills, the gateway reads less from each socket, down to 4 KiB, and the rest waits in the kernel.
A large pool gets shallower pipelines, so that 4,000 connections that pipeline values of 1 KB fit in a container of 128 MiB.

But a connection can always run one command of up to 16 KiB, whatever is left. So give the container room for the kernel's buffers, and for each busy connection 6 KiB and twice its largest such command or reply. TLS adds 40 KiB.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Lost connections

Nothing is quarantined if the client sent `QUIT`, or closed in order with every reply read. Refused writes never prolong
the ten seconds, but time does not count while the gateway restarts or the sender's calls are stalled. A connection that
opens during the quarantine of a `WATCH` or `MULTI` has its first such call refused, up to ten minutes later.

The gateway knows where the last call began for redis-py, go-redis and Jedis. On its own machine, it also knows that for
ioredis, node-redis, valkey-glide and Lettuce. For other clients it quarantines the connection's writes of the last 5 to
10 s.
