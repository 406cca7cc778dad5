# Direct clients

Area: gateway. Kind: reference. State: as of 016d6a7b.

Applications connect to a [gateway](../../docs/clients.md). Tools that follow Redis Cluster's redirections themselves, such as `tercet bench` and `redis-cli -c`, may skip that hop
if the setting `direct_clients` is true. Write nodes are then the primaries, and backups the replicas. `tercet config set direct_clients=true` takes effect with no restart.

## Whom a node serves

| The connection | Commands that touch data |
|---|---|
| Is a gateway's | Are served. |
| Has sent `CLIENT SETINFO LIB-NAME`, as today's client libraries do | Get an `-ERR` that names the gateway, whatever the setting says. |
| Names no library | Are served if `direct_clients` is true. |

Stock cluster libraries repeat or reorder writes, or lose a `WATCH`, when slots move or a node fails, and no reply of a node can prevent that. So don't hide a library's name to get past the refusal.
A library that gives no name, such as hiredis or redis-py 4.3.4, is not refused, but belongs behind a gateway too. At a node, redis-py 4.3.4 also keeps dialling a dead owner of slot 0,
unless it has `reinitialize_steps=1`, `dynamic_startup_nodes=False` and several `startup_nodes` that each have a `redis_connection`.

## What a direct client must do

- Send no write again whose reply was lost, unless it has a [version](../../docs/commands.md#versions). A user who is [`versioned-only`](../../docs/security.md#users) can send no other.
- Send a slot's redirected commands again in their order, and a transaction as a whole. `redis-cli -c` repeats only the `EXEC`, so nothing is applied.
- Send `WATCH` and its `EXEC` on one connection. A node never redirects such an `EXEC`: it aborts it.
- Set a timeout above four times `request_timeout`, such as 7 s. After it, or after `-CLUSTERDOWN`, ask another node for the map.

## What differs at a node

| Command | At a node |
|---|---|
| One with keys of another node's slot | `-MOVED slot host:port`. It was not applied. In a transaction that comes at `EXEC`. |
| A read at a backup | `-MOVED`, unless the connection has sent `READONLY`. `READONLY LOCAL` means the same here, as only a gateway can tell how old the backup's copy may be. |
| `SCAN` | Every write node and backup lists all keys of the cluster. So walk one node: a client that walks them all gets each key from each. |
| `DBSIZE` | The keys of this node's slots, so the write nodes' answers add up to the cluster's. |
| `CLUSTER SLOTS` | Each range with its owner and backups. redis-py needs equally many for all ranges of a primary, so a backup may be repeated, and none is listed while one of its shards has none. |
| `CLUSTER NODES`, `SHARDS`, `INFO` | A backup appears under the primary with which it shares most slots. `INFO` also tells of [troubles](status.md#troubles). |

## Fences

A client sends a command again after `-MOVED`, and may after `-CLUSTERDOWN`. So that it can't land behind a later one, the refusal **fences** its slot on
that connection. Behind a refused write all commands for the slot are refused, and behind a refused read its writes are. No pause lifts
a fence, since the rest of a pipeline may still be on its way. A new connection has none.

| The slot | A fenced command gets | The fence ends |
|---|---|---|
| Is another node's | `-MOVED` | |
| Had moved, and is back | `-ASK` with this node's own address: send `ASKING` and the command again | When every command that got `-ASK` has returned behind `ASKING`. If one is left unanswered for 1 s, the connection is closed |
| Got `-CLUSTERDOWN` | `-CLUSTERDOWN`, wherever the slot is by then | With the connection, which is closed once the slot can be served. If only reads were refused, it is closed 10 s after the last |

Behind a write that got `-CLUSTERDOWN`, scans across shards, `SCAN` and `DBSIZE` get it too. Behind `-MOVED` they are answered, and don't show that write.

A node closes a connection between two commands, and first answers what it has taken. Before it closes one in the middle of a long pipeline, it answers the writes with `-ASK`, since the client might send the whole pipeline again.

A node that hears no controller may have lost a slot without knowing. If it refuses command after command on a connection, it answers every third
with `-MOVED` and its own address, which makes the client fetch the map again.

## Limits of a node

These come on top of the [limits of commands](../../docs/commands.md#limits).

| Limit | Size | Past it |
|---|---|---|
| Before `AUTH` | 16 KiB a command; 60 s from the first command, and an hour before it | The connection is closed |
| Connections to one node | 32,768, or half of its limit on open files if that is less | `-ERR`, and the connection is closed |
| Commands in flight on one connection | 8,192, of which 1,024 are other than `MSET` and `SET` with no option or only `IFNEWER`; 8 MiB of requests held | The connection is not read for a while |
| Replies that one client has not read | 32 MiB | Its further commands wait in the node until it reads |
| Commands that wait for that | 128 MiB; 256 MiB for all clients | The connection is not read. After 10 s, those commands and all that follow get `-ERR` and are not run, until the client has read every reply |
| Slot maps on their way from one node | About 1 MiB, each counting for at most 100 ms, and only while its client reads | Others who ask wait their turn, so distant clients get as little as 10 MiB/s together. Give clients several nodes to ask |
| Requests held by one node; replies likewise | 512 MiB | Those over 16 KiB get `-OVERLOADED`. A connection that holds memory and has stalled for 10 s is closed |

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Direct clients

Stock cluster libraries repeat or reorder writes when slots move, and no reply of a node can prevent that. So nodes
refuse data to any connection that has sent `CLIENT SETINFO LIB-NAME`. Libraries that send no name, such as hiredis and
redis-py 4.3.4, belong behind a gateway too. A client of your own must follow these rules:

- Never send a write again whose reply was lost, unless it has a version.
- Send a slot's redirected commands again in their order, and a transaction as a whole.
- Send `WATCH` and its `EXEC` on one connection. A node aborts such an `EXEC` rather than redirect it.
- Set a timeout of about 7 s. After it, or after `-CLUSTERDOWN`, ask another node for the map.

Suppose that a pipeline holds `SET k 1` and then `SET k 2`, and the first gets `-MOVED` or `-CLUSTERDOWN`. If the node
accepted the second, your retry of the first would overwrite it. So the node also refuses later commands for that slot
on that connection. Once it can serve the slot again, it answers `-ASK` with its own address, or closes the connection.
Send `ASKING` and the command again, or reconnect.

Every node's `SCAN` lists all keys of the cluster, so walk only one node. Its `DBSIZE` counts only its own slots. A
backup redirects reads to the owner unless the connection has sent `READONLY`, and takes `READONLY LOCAL` to mean the
same.
