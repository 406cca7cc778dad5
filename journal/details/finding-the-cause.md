# Finding the cause

Area: tools. Kind: reference. State: as of 016d6a7b.

[Monitoring](../../docs/monitoring.md) tells you that a cluster is slow or busy. This page tells you how to find the user, the client and the keys behind that.
The commands are Valkey's, and each speaks of the gateway or node that you ask. All but `INFO` are in the [category](../../docs/security.md#users) `@admin`.

## Who sends these scans?

1. Find the user and the gateway in the dashboard's panel "Who sends scans". Without Prometheus, send `CLIENT LIST` to a busy node.
   A gateway shows there as one line for each user and thread, with `lib-name=tercet-gateway`. `tot-scans` counts each line's scans.
2. Send `CLIENT LIST USER billing` to that gateway. It gives each client's address, name and scans.
3. `SLOWLOG GET` there shows the slow ones, and `tercet status` shows the tags that are read most. Tags are parts of keys, so that takes the secret.
4. `CLIENT KILL USER billing` closes those connections. Libraries connect again, so the lasting cure is a [limit for the user](../../docs/security.md#users).

## Clients

`CLIENT LIST` and `CLIENT KILL` take the filters `ID`, `ADDR`, `LADDR`, `USER`, `NAME`, `LIB-NAME`, `LIB-VER`, `TYPE`, `MAXAGE` and `SKIPME`. A client must match all that you give.
Every client is of type `normal`. Ages and buffer sizes are up to a second old, and fields for what Tercet lacks are 0 or -1.
In a user's name, a control character, a space, `=` and `\` are written as `\xNN`.

A killed client has no further command run: those that wait at the gateway get an error. It is closed once it has the replies to those under way, or after 2 s at most. In that last case
its writes may or may not be applied, as when any connection breaks. A node does not kill a gateway's link. Both commands cover the TLS clients that an earlier process of the gateway still serves, unless that is of release 0.4.0.

## The slow log

`SLOWLOG GET [count]`, `LEN` and `RESET` work on the commands that have lately taken long. Unlike in Valkey, the time runs from taking a command to giving its reply.
So it includes the sync of a write, a failover, and the wait behind earlier commands of the connection.

| Setting | Default | Meaning |
|---|---|---|
| `slowlog-log-slower-than` | 10000 | Microseconds from which a command is logged. With -1, none is. |
| `slowlog-max-len` | 128 | How many entries are kept, up to 10,000. |

`CONFIG GET` shows these, and `CONFIG SET` changes them until the process restarts or reloads.

One scan can delay thousands of writes. So that they don't push it out, a full log drops the oldest entry of the user and command that have the most.
Each thread logs at most 128 entries a second for one user and command, and only commands that it [times](#counts-and-latencies).

An entry shows a command's arguments only if you may read the keys in them. Otherwise it shows `(redacted)`. The arguments of commands with no key, such as `AUTH`, are never kept.
A transaction shows as `EXEC`. If a client has no name, the entry names its user instead, as in `user billing`.

## Counts and latencies

Gateways, write nodes and backups serve `tercet_commands_total` and the histogram `tercet_command_duration_seconds`, with the labels `command` and `user`. `INFO commandstats` sums them over users.
A command through a gateway counts there and again at its node, so don't add the two. One that is unknown, or that the user may not run, does not count.
A process labels the first 64 users that it meets, and the rest share `(other users)`.

The counts are exact. In each second, a thread times the first 200 calls of a command by a user, about one in a hundred of the next 10,000, and one in a thousand of the rest. Each sample stands for the calls that were passed over. A thread always times scans, deletions of ranges, and commands of 128 words or more.

## The Redis exporter

Dashboards that were made for Redis can use `prometheus-redis-exporter`. Point it at a gateway, with a user that needs no right to any key:

```
user exporter on >PASSWORD +info +config|get +client|setname +cluster|info +slowlog|get +slowlog|len
```

Its count of keys is the whole cluster's, so don't add it up over gateways. Clients, commands, memory and CPU are the gateway's own. Figures that Tercet does not keep, such as hits and misses, are left out.

### How exact the count of keys is

A write does not look at what it replaces, so only reading the keys can count them. `DBSIZE` does that each time. `INFO all`, which the exporter sends, gives an estimate at a bounded cost:
each write node counts its shards in turn, but no more than 100,000 keys a second on average, however many ask. That takes a few percent of a core. It counts nothing while nobody asks.

| Keys on each write node | With a scrape every 15 s, the figure is |
|---|---|
| Up to about a million | A count of every shard, made for this scrape or the one before |
| Up to 180 million | The sum of each shard's latest count, of which the oldest is 10 s old for each million keys |
| More | Scaled up from the shards that were counted in the last 30 minutes, or from the latest eight |

The reply waits up to 3 s for the nodes to count, and a second for a node that has just failed. That node's shards are taken to be like the others.
The section `keycount` says what the figure rests on:

| Field | Meaning |
|---|---|
| `keycount_shards`, `keycount_counted_shards` | If they are equal, nothing is scaled up. While no shard is counted, the figure is only the keys seen so far. |
| `keycount_age_seconds` | The age of the oldest count in it. |
| `keycount_standard_error` | In keys, from how much the counted shards differ. It can't foresee one huge tag in a shard that is not counted yet. |

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Finding a busy client

`CLIENT LIST` and `CLIENT KILL` take the filters `ID`, `ADDR`, `LADDR`, `USER`, `NAME`, `LIB-NAME`, `LIB-VER`, `TYPE`,
`MAXAGE` and `SKIPME`. The slow log keeps 128 commands that took 10 ms or more, by default, and hides keys that you may
not read.

`CONFIG SET` changes `slowlog-log-slower-than` and `slowlog-max-len` until the next restart.
