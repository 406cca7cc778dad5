# A node's memory

Area: storage. Kind: reference. State: as of 016d6a7b.

```
resident memory ≤ memtable_bytes + cache_bytes + 96 MiB + 4 × in flight + backlogs + directory
```

A merge node has no memtables. Only the directory grows with the number of keys. Files are read through the kernel's page cache, which
is not counted here and uses whatever the machine has left.

| Term | What it is |
|---|---|
| `memtable_bytes` | Memtables, with their indexes and with those that only reads still hold. Chunks that are kept for reuse add up to an eighth, and 64 MiB at most. What hand-offs free also stays for reuse, within the budget, and goes back at 256 MiB each 30 s once it is not needed. |
| `cache_bytes` | Rows, blocks, filters and recent versions, at the size that the allocator gives them. What a node keeps for each of its shards and runs comes out of the blocks' share, as far as it passes 16 MiB. Blocks keep a quarter of that share in any case. |
| 96 MiB | The program (13 MB), sorts for flushes, the buffers of merges and of the log, and the free pages of the heap. About 40 MiB is usual. Each of the `merge_threads` past two adds up to 16 MiB. |
| In flight | Requests that clients have sent and replies that they have asked for, until they have read them. Count 1 KiB at least for each connection. |
| Backlogs | What waits for a slow disk or peer. None while all keep up. |
| Directory | On a write node that serves [scans across shards](scans.md#the-directory): about 90 bytes for each tag, up to half of `cache_bytes`. |

With both budgets at 256 MiB, and 32 connections that each pipeline 1,000 writes of 200 bytes, that is 633 MiB.
`tests/ops/test_memory.py` holds real processes to the formula, also behind a frozen backup and a hung disk, and [Benchmarks](benchmarks.md#disk-and-memory)
has the peaks under full load.

## The default for memtables

`memtable_bytes` is a limit, and a node takes only what its writes need. With enough of it [tops stay in memory](top.md#from-a-write-to-a-hand-off), which saves CPU and disk writes.
A write node needs about a quarter more than `top_bytes` for that, and a backup as much for each write node's worth of shards that it holds.

The default is 256 MiB. Raise it where a machine has memory to spare.

## In a container

A node reads the memory limit of its control group when it starts. Below about 1.1 GiB, it lowers `memtable_bytes` and `cache_bytes` to half of what the limit leaves
after the 96 MiB, and logs their sizes. A value that you set stands, with a warning if it can't fit. Each node takes the whole limit for its own, so set both where several share one.

If under 3 GiB are then left, the [limits](#limits) on requests, replies, records, reads, scans, receipts and arriving files shrink in proportion, to a thirtieth at the least. Requests past theirs wait or get `-OVERLOADED`.
One value of any size always fits, but a request of 64 MiB needs a container of 1 GiB.

A node starts six workers at once, and exits with the cause if a limit on tasks forbids that. It starts about 25 more as its load asks, and goes on without those that it can't get.

## Page faults

On a virtual machine whose host takes free memory back, the first touch of a page is slow enough to make a node look dead. So the heap grows in small pages. In a gateway, a
background thread joins full ones into huge pages, which needs Linux 6.1. Before a node takes a message of 4 MiB or more, a worker touches the memory for its copies. It first gives the heap's free pages back if they pass 32 MiB.

## Reads

The size of a value is known only once its key is found. So a read first asks with little **room**: 256 KiB for up to 32 keys, and more for a longer list. The `GET`s that are sought together, 32 at most, share 512 KiB from memory and 1 MiB from the deep levels.
Values that don't fit are left unread, and the answer gives their sizes. The read then waits until there is room for them, and asks again.

| Who waits | Until |
|---|---|
| A pipelined read | It is its connection's next, or that connection's replies and reservations stay under 32 MiB |
| A conditional write or a transaction | It is the first of its connection and slot |
| Either, with more than 512 KiB of room | Its node has that much of 64 MiB to reserve, and so has the holder of the files |

The first two waits cost a request none of its time. After `request_timeout` in the third, it gets `-OVERLOADED`.
An owner or backup keeps 32 MiB more, so that slow reads of one shard don't stop the others. A read passes the line if its shard then holds at most three quarters of what was free of that.
A read of over 24 MiB always waits its turn. Values that conditional writes compare count as in flight, and come to 64 MiB at most.
`DEL`, `EXISTS`, `STRLEN` and conditions other than `IFEQ` read no values.

## Limits

The last two terms have fixed limits, which must leave room for a request of 64 MiB.

| Waiting | Limit | Past it |
|---|---|---|
| Clients' requests; replies | 512 MiB each | Large ones get `-OVERLOADED`, and nothing is pipelined. |
| Rows that scans across shards are merging; replies that they are gathering | 128 MiB, and the values that come next; 256 MiB | Their [steps](scans.md#steps) get smaller; large scans get `-OVERLOADED`. |
| Writes, before the log; in it and not committed | 64 MiB; 24 MiB | Connections are not read. |
| Records, for the log's disk; for room in the memtables | 64 MiB each | They are dropped, and fetched or read again later. |
| Records, for each slow peer and lane | 48 MiB | The peer fetches them later. |
| Everything, on one lane to one peer | 288 MiB | The link is reset. |
| Large reads, on an owner or a backup | 64 MiB, and 32 MiB for shards that hold little | They wait, and then get `-OVERLOADED`. |
| Reads on a holder that need its disk: small ones; large ones; their queries | 48 MiB; 64 MiB; 80 MiB | They wait, and are then refused. |
| Searches of the top that need the disk | 64 | They wait, and then get `-OVERLOADED`. |
| Reads of the log | 64 MiB | They wait, and are asked for again. |
| Deep answers, for each asker; chunks of files, for each puller | 32 MiB each | They are refused, and asked for again. |
| Chunks of files that arrive | 60 MiB | No more are asked for. |
| The log's index | 12 bytes for each record, which counts as 128 or more toward `debt_limit_bytes` | Writes are slowed. |
| [Receipts](receipts.md) of replies that a gateway may not have heard | 128 MiB | The oldest are forgotten. |
| Keys that a [rollback](../rollback.md#the-last-seconds) has an owner track | 25 MiB | The rollback waits, and asks again. |
| At start-up | One log segment | |

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Limits

| What | Limit |
|---|---|
| A key | 4 KiB |
| A value | 16 MiB |
| A command, a transaction or a reply | 64 MiB |
| The values that a transaction reads, or writes | 64 MiB |
| The keys of a command or transaction, or rows with `WITHVERSIONS` | 65,536 |
| The keys that a connection watches | 1 MiB |
| The groups of `COUNTPREFIX` | 1,024 |
| An inline command | 64 KiB |
| `INCRBYFLOAT`s on numbers of over 100 digits, in one transaction | 100 |
| Steps to match one request's keys with the user's patterns. A plain prefix takes one step for each key. | 16 million |
| Patterns of `CONFIG GET` | 256 |
| A pipeline that is sent before any reply is read | 128 MiB |
| The time of one scan | 6 s, which is 4 times `request_timeout` |
| Scans across shards under way at one node | 1,024 |
| Connections to one node | 32,768, or half its limit on open files |

### In a container

A gateway needs no init process, and writes only to `--data` and its socket. Its `--memory` is by default 2 GiB, or half of
its container's limit if that is less. The largest values need over 32 MiB of it for each thread.

`--memory` bounds the requests and replies of all clients together, but each connection can always run one command of up
to 16 KiB. So for each busy connection, add 6 KiB and twice its largest such command or reply, and 40 KiB for TLS. Leave
room for the kernel's buffers too.

### Memory

Without the flag, a node goes by the limit of its container or control group, if no other process is in it. Otherwise
both sizes are at most 256 MiB. A size that you set yourself stands, and a node refuses to start if it can't fit in
`--memory`. A node's memory does not grow with its data:

*In flight* is the clients' unanswered requests and unread replies, with at least 1 KiB for each connection. *Backlogs*
wait for a slow disk or peer, and are empty while all keep up. Each has a
[fixed limit](memory.md#limits), most of them 64 MiB or less. The *directory* of tags speeds up scans
across shards. It takes up to half of `cache_bytes` on a write node: about 9 bytes for a short tag, and 11 more that speed
up writes while there is room. Each merge thread past two adds 16 MiB.

A backup that archives has more backlogs: up to 120 MiB for bases, 64 MiB while it checks a snapshot, and 50 MiB while
it writes a large log object.

On a small node those shrink. So do the limits on requests, and a request of 64 MiB needs a node of 1 GiB.
