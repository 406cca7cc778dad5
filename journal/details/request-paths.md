# The paths of a request, step by step

Area: speed. Kind: reference. State: as of 016d6a7b.

## The gateway

Redis libraries go wrong when they meet a redirection or a closed connection. So applications connect to a gateway on their own host, which
shows them neither. It stores nothing. Each of its threads has its own clients, its own copy of the map, and a few [links](peer-protocol.md#a-gateways-link) that those clients share.

1. `gateway/session` parses a command, and `resp/commands/intake` checks it as a node would. `gateway/dispatcher` answers those that name no key, and collects a `MULTI`.
2. `orders` puts it in the lane of its connection and slot. `router` picks the node, and the command goes on as the client wrote it.
3. At the node, `resp/connection/link_guest` feeds it to the same dispatcher and pipeline that a direct client has. A new command on keys therefore needs nothing in the gateway but its line in the command table.
4. `orders` gives the replies in the order of the commands.

| What happens | What the client sees |
|---|---|
| The slot moves, has no owner, or its owner is overloaded | A pause. The lane is sent again, in order. |
| That lasts for 10 s, or less in a lasting [overload](overload.md) | `-CLUSTERDOWN` or `-OVERLOADED` for all that the lane holds, and for the slot's writes [until the client has heard of it](../../docs/commands.md#pipelines). Time spent behind other commands in the outage counts. Scans across shards that were sent behind one that got `-CLUSTERDOWN` get it too. |
| The owner's disk is full | The same `-OVERLOADED`, at once |
| A link is lost with a write under way | A pause, and then the reply from its [receipt](receipts.md). At the deadline it gets `-UNCERTAIN`, and never lands behind a later command of that connection and slot. |
| The client closes its connection | Writes that have been held for a second are dropped, since its library may be sending them again. `trail` judges whether it ended badly, and raises a [fence](../../docs/clients.md#lost-connections) on the keys of its last call, in files that the gateway's processes share. Each connection's `gate` checks writes against those, after it has waited for the verdict on every earlier hang-up. |

Every reply carries a position of its shard's log, and the threads share the highest for each shard. After `READONLY LOCAL`, a backup may answer from its own copy only from that position on.
It may do so only if, in the last 1.8 s by the gateway's clock, the gateway has sent the shard a request that was confirmed by the owner. Otherwise the read goes as after `READONLY`. So such reads
see all writes of the gateway's clients and never go backward, on any connection of a pool. What a backup refuses goes to the owner.

While a thread has 256 requests under way, pipelined writes and their replies wait up to 2 ms, so that they share packets. Reads and lone writes never do.
While the nodes hold a thin stream of writes until their [beat](log.md#who-hears-when), a connection whose last 64 commands were writes is read only once in each beat, just before it. The first other command on it may therefore wait 4 ms.

A link can't be paused for one slow client, so each request reserves room for its reply, guessed from that client's recent ones. A node holds back a larger reply and names its size, and an update is then left undone until it is sent again.

| Bound | For one client | For the gateway, shared equally by its threads |
|---|---|---|
| Requests | 8,192 or 8 MiB; then its input waits | 928 MiB; then requests over 16 KiB get `-OVERLOADED` |
| Replies | 32 MiB, or an eighth of what is free; then its requests wait, and go one at a time as it reads | 928 MiB; then requests for replies over 16 KiB wait, up to the deadline |
| Input from a client that reads nothing | 128 MiB; after 10 s more, its further commands get errors | Counts as requests |

With many threads a client's bounds are lower, so that none is above an eighth of its thread's share.

## One write

1. `resp/` parses the command in place and calls `Backend::Write`, `WriteIfNewer` or `Update`.
2. `shard/write/stage` encodes it. After 64 writes, or at the end of the loop's turn, the stage fetches what they need from memory
   together, and takes them in order.
3. A blind write goes straight on, and so does an `IFNEWER` that the [recent versions](top.md#deciding-ifnewer-without-reading) settle. Any other write goes through its shard's
   `write_queue`. So do all writes while the shard is changing hands or the node's `budget` is spent, since that queue is the one place where a write waits.
4. `shard/write/open_batches` adds it to its shard's batch and charges it. `group_commit` then flushes all of the node's batches together.
5. `log/replication/sequencer` makes each batch a record, compressed if its writes are small. `log/replication/outbox` sends one frame to each partner,
   and `log/wal/wal` syncs one chunk.
6. When two members have synced it, the record is applied to the top, and `shard/write/batches` reports its writes as done.
   `resp/connection/pipeline` gives the replies in order. A plain write has only a place in that connection's ring, and no object of its own.

A flush costs as much as hundreds of writes. So it comes when the writes are due and the last flush has committed, or else when they have waited too long.
A stream does not wait for that commit if the owner's own log has synced the last flush and its loop is on time.

| Traffic | Its writes are due | They wait at most |
|---|---|---|
| Clients that wait for their replies | At once | 4 ms |
| A stream: the last flush had 256 writes, or trials show that waiting does not slow the arrivals | At the next [beat of 4, 8 or 12 ms](../long-beats.md) | 12 ms |
| A stream over 256 shards or more, with under three writes for each | Up to two beats later | 12 ms |

A conditional write, a counter, `DEL` and `MULTI` go in the same stream, and log plain results. Each is decided as it
enters the open batch, from the first of these that has its key:

| Source | When |
|---|---|
| The batches that have not committed | Always |
| The top, through `Top::Peek` | If it has applied all that has committed, and memory decides the key |
| A lookup, which is a read with no confirmation | Otherwise. Every commit after the question brings its rows up to date. |

While a write waits for a lookup, only later writes of its own connection and slot wait with it. They start their own
lookups at once, so a pipeline pays one round trip. Large values are read only for the first write in line. A lookup ends with its epoch. A write that changes nothing still joins
the batch, and that commit confirms what it read. `models/decide.pml` checks these rules.

## One read

A read needs an answer from the commit position or later, and a **confirmation** that the owner's epoch still stood after the read arrived.
The two go side by side, and only the reply waits for both. If the epoch ends first, the read starts again.

1. A `GET` takes a place in its connection's `resp/connection/plain_reads`, and goes to `Backend::Get`. Any other read gets a job, and goes to `Backend::Read`.
   So does a `GET` that must wait for a write, fails, has a value of 16 KiB or more, or finds 1 MiB of replies waiting there.
2. `shard/read/get_stage` looks for `GET`s in the memtables and in `top/row_cache`, 32 at a time whatever their shards, so that their cache misses overlap.
   A value that is there goes straight to its connection, unless it can expire, and skips to step 6.
3. `shard/read/read_batcher` joins a shard's other reads of keys into queries of about 32 keys, which succeed or fail together.
   While such a query is in flight, the next gathers for up to 4 ms.
4. `shard/common/applier` pins the top, and `top/key_view` or `range_view` reads it. A slot's reads wait while its write that got `-UNCERTAIN` may commit.
5. For what the top and the row cache do not decide, `deep/read/remote_reader` asks a holder of the deep files. The queries of one turn share a message.
   There `deep/read/read_server` answers through `store/search`.
6. `shard/read/read_queue` is the one place where a read waits, is tried again or is cancelled. Its confirmation is an echo from the shard's
   [partner](log.md#who-hears-when), which serves all shards of that partner. The third member is asked only if the partner is slow.
7. `resp/connection/pipeline` gives the replies in order. It reads again if an answer is older than the one before it in the same slot,
   or if values were left unread for lack of [room](memory.md#reads).

That is a read from the owner. The others differ as follows; a backup's side is in `shard/backup/backup_shard`.

| Where | Steps |
|---|---|
| New owner | Takes writes at once. Until it has replayed the log, a backup answers its reads at the commit position or later. |
| Backup, `READONLY` | Has no step 2. Asks the owner for a confirmed commit position, waits until it has applied that far, and reads its own top and files. |
| Backup, `READONLY LOCAL` | Skips the question if a gateway allows that, and it has an answer that it asked for under 1.8 s ago. |

One confirmation or question serves all reads that arrived before it. A backup that can't answer within 500 ms, or has no
whole tree, redirects to the owner.

## Debt

A write node's **debt** is what it has not handed over: for each shard the size of its top, with its uncommitted writes, or of its log if that is
more. A merge node takes hand-offs only as fast as it keeps its levels in shape, so its slowness becomes the write
nodes' debt.

| Debt | What writers see |
|---|---|
| Up to 70% of `debt_limit_bytes` | Nothing. From 40% on, the node measures how fast its debt drains. |
| Above that, until it is back under half | The admitted rate falls to the drain rate in about 5 s, and holds the debt near 75%. From 85% it fades, to nothing at the limit. |
| A write has waited for `request_timeout` | `-OVERLOADED`. It was not applied. |
| While such refusals go on | Writes wait only a fifth as long, as in any [overload](overload.md). |

Writes wait before they enter the log, never inside it. Seals, installs and heartbeats pass every throttle. A read, or a
conditional write, also gets `-OVERLOADED` if the holders of its deep files are up and too busy to answer in time. A node
refuses writes when its disk is [full](sick-nodes.md#full-disks), or when other nodes have no room for more of its debt or of its log.
Commands that only delete pass a full disk, and go on up to a sixteenth past the debt limit. If a failover has brought a node
more debt than its limit, they go on a sixteenth of the limit past that.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### A write

1. The gateway sends the command to the slot's owner. There `resp/` parses it in place, and calls `Backend`.
2. `shard/write/` adds the write to its shard's open batch. If the shard is moving or the node is overloaded, the write
   waits in a queue first. There `WriteQueue::Judge` says whether it enters, waits or is refused. Writes never wait for
   room once they are in the log.
3. `group_commit` flushes the batches of all shards together. A flush costs as much as hundreds of writes, so a steady
   stream is flushed at a **beat** of 4, 8 or 12 ms. `beat_pacer` takes the longest that keeps the p99 under 25 ms and
   does not slow the writers. A lone write goes at once. A stream's flush waits for the last one to commit only if the
   owner's own disk or loop is behind.
4. `log/` makes each batch a record, and sends one frame to each peer. A node syncs its own records together with those
   that it expects from other owners at the same beat.
5. When two members have synced a record, it is applied to the memtable, and its replies go out.

Conditional writes, counters and transactions are decided on the owner, and only their results are logged. The owner
looks for the key in the batches that have not committed, then in memory, and last in the deep levels. While it waits
for such a lookup, only later writes of the same connection and slot wait with it.

`IFNEWER` usually needs no lookup. The owner keeps upper bounds on its keys' versions, and a version above the bound
must be newer. This works best when versions are times.

### A read

Meanwhile `shard/read/` looks for the key in the shard's recent data and in the row cache. If neither has it, the owner
asks a holder of the deep levels, usually the merge node. It passes over a holder for a second if that answers much
later than another. If the epoch ends first, the read starts again.

Reads of up to 32 keys pass through one **read stage**, whatever their shards. It sends each holder one batch of keys,
and one echo from a member confirms the reads of many shards. It makes one attempt, and leaves all waiting and retrying
to each shard's queue. Before `tercet upgrade`, and in a shard that was ever salvaged, each read asks its holder alone.

### Latency

Tercet lets a steady stream of pipelined writes wait a few milliseconds, so that they share packets and syncs. On a calm
cluster such a write takes about 12 ms. Beside such a stream, small pipelines can take up to 8 ms longer, as can reads
that are sent without waiting for earlier replies. For the lowest latency, use a connection that waits for each reply.

### Transactions

`WATCH` takes one more round trip. After it, `EXEC` replies nil if a watched key was written or has expired. It also
does so if Tercet has lost the watch, because the shard has changed nodes, ten minutes have passed, or its owner holds
131,072 newer watches. Start again from `WATCH` then, as each library's usual loop does.

### Pipelines

A retry of a refused write must not land behind a later one. So once the gateway has refused a write, it also refuses
that connection's later writes to the slot. That lasts until the client has read the refusals and paused, for 5 ms or on
another machine for 50 ms. After an outage it lasts at least 250 ms. A client that never pauses would be refused for
ever, so after 0.5 s a few of its writes get `-UNCERTAIN ... it was left out`, and service resumes. Those were not run,
and must not be repeated blindly.

The order holds after `-UNCERTAIN` too. A later read on that connection shows the write, unless it will never be
applied. Until that is known, `AUTH` is refused, and `RESET` may close the connection.

### The gateway

Each thread has its own clients, its own copy of the map, and one link to each node for each login. A node runs a link's
commands as it would a direct client's, so a new command needs nothing in the gateway. A link can't be paused for one
slow client. So each request reserves room for its reply, and a node holds back a larger reply until the gateway asks
again with more room.

### Threads and rounds

A packet costs as much as dozens of writes, so the gateway tries to fill them. New connections are dealt to all threads,
and those that pipeline are then gathered on as few as keep up. A thread that becomes full sends them back. A connection
moves between two commands, and never with a transaction or a watch.

While a stream of writes passes through a thread, clients that don't wait for their replies are served in **rounds**,
every 4 ms. That adds up to 8 ms to a write. If they only read, their reads also wait at the node until its log's next
packets leave, so they take about as long as a write, and up to 16 ms more on a backup. Clients that wait for each reply
are served at once.

A large cluster has many idle links and a large map. So an idle link greets its node only every 8 s, and the gateway
fetches only the shards that have changed.

### Users

A write also needs the right to read if its reply depends on the value, as with `INCR` or `IFEQ`. A scan is never
filtered, since a short answer would pass for a whole one. It needs one pattern, such as `~{m1*`, that covers its whole
range. `SCAN` and `DBSIZE` need every key. `EXEC` needs some right to the keys of its conditions, and for `IFEQ` and
`IFNE` the right to read.
