# Overload

Area: speed. Kind: reference. State: as of 016d6a7b.

A cluster that is asked for more than it can do should serve what it can, refuse the rest in time, and be normal again as soon as the surge ends.
So recovery always has its share of a node, and work that has waited too long is refused before it costs anything.

## How long work waits

One rule applies wherever requests queue. A request may wait for the whole timeout, so a burst or a short stall gives no errors. Once one has waited in vain,
it gets `-OVERLOADED`, and while such refusals go on the others wait only a fifth as long. A refused write is never applied.

| Where | Timeout | While refusals go on |
|---|---|---|
| At a node's door, for direct clients | `request_timeout`, 1.5 s | 300 ms |
| In a write node's queue, before the log | The same | The same |
| At a gateway's door, or in line at a node that answers | 2 s, but only once the connection has been behind for the gateway's deadline of 10 s | 400 ms |
| In a gateway that sends again what a node has refused | Its deadline, 10 s | 2 s |

## The door

The door is where clients' input enters a node or a gateway. While a connection's commands wait there, up to 32 MiB more of its input is read, so that its age is known.
When the oldest is overdue, all that has arrived with it is refused. A node still serves each connection's share in every turn of its loop: 32 KiB, or less if about 1 MiB must be shared among many.
A gateway refuses all of a connection's commands that reach it before the refusal has left, so none of them passes it. The time for which a node or gateway was frozen starts no refusals.

Some clients are only slowed, because their backlog is of their own making:

- One that sends nothing but writes, such as `redis-cli --pipe`. That a surge of these is never refused is a [known issue](../../docs/known-issues.md).
- One whose pipelines come in blocks of 3 KiB or more, unless others are refused.
- A direct client that is the only one to wait at its node.
- One that waits for its own scan across shards, or does not read its replies.
- One whose gateway is waiting out a failover.

A client that limits its requests in flight keeps the queue on its own side, where no server can see it. Give such a client a timeout.
A gateway does not take back what it has sent to a node. So once a client's requests wait there for half a second, it sends new ones only as old ones are answered.

## Why writes wait

`write_limit` in a node's [status](../../docs/monitoring.md) names what its writes have met in the last second.

| `write_limit` | Meaning | A write |
|---|---|---|
| `cpu` | Requests are overdue at the node's door | Waits |
| `commits` | 24 MiB of writes await their second copy | Waits |
| `log-disk`, `memtables` | The log's disk, or the flushing of memtables, is behind | Waits |
| `debt` | The node is at its [debt limit](request-paths.md#debt) | Waits |
| `full-disk`, `spent-disk`, `room-for-log`, `room-for-files` | Its own [disk is full](sick-nodes.md#full-disks), or those that it needs are | Is refused at once |
| `stopping` | It stops, and could not hand its shards over | Is refused at once |

## What keeps an overload from feeding itself

| Danger | Rule |
|---|---|
| A new owner never ends its replay | Replay has a quarter of a busy loop's time |
| A busy node is found down, and its shards overload the next | A node that has been stalling gets [more time to answer](control.md#failure-detection) |
| Busy nodes are found slow in turn | Load is no reason for a [relief](sick-nodes.md#when-a-slow-node-is-relieved), and one that does not help is the last for five minutes |

## Measuring it

`benchmarks/overload.py --dir DIR` offers a local cluster three times its capacity and kills a write node meanwhile. It also kills or freezes nodes at 80% of the capacity. It prints each
figure beside its goal.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Overload

A cluster that is asked for more than it can do serves what it can, and refuses the rest with `-OVERLOADED`. A refused
write is never applied. Requests wait first, so a short burst gives no errors: a gateway waits for 10 s, and a node for
`request_timeout`. While refusals go on, requests wait only a fifth as long, which keeps the queues short. Bulk loads
such as `redis-cli --pipe` are only slowed.

The `Bottleneck` line says which role to add. For more detail, each write node's `write_limit` in `t status --json` says
why its writes wait.

| `write_limit` | Cause | What to do |
|---|---|---|
| `cpu` | The node is too busy. | Add write nodes. |
| `debt` | Merge nodes take hand-offs too slowly. | Add merge nodes. |
| `commits` | The log's second copy is behind. | Check the network and the other members. |
| `log-disk`, `memtables` | The node's own disk is behind. | Use a faster disk. |
| `full-disk`, `spent-disk`, `room-for-log`, `room-for-files` | Its disk, or one that it needs, is full. | See [below](../../docs/troubleshooting.md#a-disk-is-full). |
| `stopping` | The node is stopping, and could not hand its shards over. | Wait for the failover. |
