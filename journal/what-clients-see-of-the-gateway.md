# What clients see of the gateway

Area: gateway. Kind: decision. State: current.

**Problem.** Thirteen open bugs had one cause: a stock library met a redirection or a closed connection. The gateway removes both, but only if every library accepts it with default options.
So it must answer whatever they ask while connecting, and offer the commands that cover all keys.

## One node, for both kinds of client

Plain mode alone would break the programs that use a cluster client today. It would also make the default `pipeline()` of redis-py a transaction, which fails across slots.
So the gateway also describes a cluster of one node. It builds a map with one shard, and hands it to the code that describes the real map at a node. The other commands with no key are shared in the same way, through `resp/commands/keyless.h`.

The node's address is the one that this client dialled, since a listener on all interfaces has no single address. Its state is always `ok`, because ioredis never becomes ready otherwise.

| Not done | Why |
|---|---|
| A second node at the same address, for `redis-benchmark --cluster`, which demands two | Libraries would split pipelines between two connections again. The benchmark works without the flag |
| A replica, so that libraries send `READONLY` | The same split, which is W11 |
| The replies of Redis 5 to `COMMAND` and `CLUSTER SLOTS`, for the cluster client of go-redis 5 | It is one more special case, and that library's plain client works |

## SCAN

| Option | Verdict |
|---|---|
| Page with `RANGE`, as the prototype did | Each page is an atomic cut of every shard, which puts off commits. `SCAN` needs no snapshot, and asks for ten keys at a time by default |
| Pass `SCAN` on to one node, which keeps the cursor | The gateway keeps nothing, but that node's restart repeats keys, and a cursor must name its node |
| **The gateway keeps a shard and a key for each cursor, and asks for a page from there (`SCANFROM`)** | Chosen. Any node can serve the next page, so failovers repeat nothing |

A cursor must be a number that survives a double, so it can't hold a key. It holds the shard and a random name for the key. A gateway that does not know the name starts that shard again.
We preferred that to an error, which would end an export at each upgrade, and to handing the table over at a restart, which a crash would defeat anyway.

`DBSIZE` is no sum of the nodes' own counts, since a shard that moves meanwhile would count twice or not at all. The gateway counts each shard in pieces, eight shards at a time. So no request outlasts a deadline, and the count ends when its client goes.
A plain `INFO` has no count of keys, because libraries send one on each new connection.

## The test

One model in Python checks every reply of seventeen clients, whose drivers only pass commands on. It keeps the set of values that each key may hold, so a write with an unknown outcome widens the set and the next reply narrows it.

Its first find needed no fault. The cluster client of node-redis 6.4 sent `SET` ahead of an earlier `DEL` that had not been awaited. Commands that may have several keys take a longer path through its own code, by a table that is built in, so no server can see or mend that.

valkey-glide gives up after 250 ms by default. It timed out in every freeze and silent failover, sent nothing twice, and gave no wrong result. No gateway can hide a pause from it that is longer than that.
The libraries that repeat after a default timeout were a real fault, which is [W41](bugs/W41-a-default-timeout-repeated-a-pipeline.md).
