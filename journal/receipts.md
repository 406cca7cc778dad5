# Giving every write its true reply

Area: gateway. Kind: decision. State: current.

## The problem

A write that was under way when its owner died got `-UNCERTAIN`, so every failover gave errors to every busy client. [The manual](details/receipts.md) has the design that removes them. This page has the reasons.
The hard case is 4,096 shards and 1,000 gateways, where a record holds about one write and each has another sender.

## What to log

| Option | Why not |
|---|---|
| The highest number for each sender and shard, as Kafka's producers have | Clients of one link pass each other, and a refusal leaves holes, so the applied writes are no prefix. It gives no replies. And 4,000 threads times 4,096 shards is 16 million entries in the checkpoints. |
| A name for each batch that a gateway sends | The owner spreads such a batch over many shards, whose records commit or fail apart. |
| Working a reply out again at the replay | The log has results and not commands, and a write that changed nothing leaves no trace. It can't just be run again, since a later write of its lane may have been applied. |
| Receipts as keys | Each would cost a second write, its merges and its deletion. |
| **Each write's number and reply, in runs by sender** | Chosen. By the layout it is 2 or 3 bytes for an `OK`, 14 for a run and 5 for a record. |

Receipts lie outside the batch, so memtables, scans and merges never meet them, and nobody but an owner reads them.

## What to keep

Only replies that a gateway has not heard matter, and those are the last 100 ms of them. One number for each sender would have let a single stuck shard keep ten seconds of receipts on every node, hence the second number and the set of shards.

A hash table of receipts would be largest, and dearest, in an overload. So the owner appends each record's bytes to a string, drops whole runs by their headers, and builds an index only when asked.

Holding the log's trim until receipts are settled needs nothing in the checkpoint, but one crashed gateway would then stop every hand-off for half a minute. Carrying everything would put replies of 16 MiB in each seal.
So small amounts are carried and large ones wait. The first version let that wait last 30 s whatever the debt. Now other writers come first.

A new owner takes writes at once, and may replay for seconds. Gateways ask about the very end of the log, so waiting for the replay would have made each failover as long. Fetching the whole log again would double its reads.
The gap therefore closes from both sides.

## Knowing that a receipt was not forgotten

| Option | Why not |
|---|---|
| Keep receipts for longer than the gateway's deadline | A paused virtual machine may not know that the deadline has passed. |
| Compare with the last position of the shard that the gateway saw | A gateway that rarely touches a shard knows only an old one, so any other gateway's crash would make its writes uncertain. |
| Make the numbers times of day | One gateway with a clock far ahead would spoil the bound for all users. |
| **The epoch and the owner's own clock** | Chosen. Every link hears that clock once a second at least. |

## Two holes that sending again opened

A write could wait in the queue of a frozen owner while its shard went away and came back. That was a late landing before, and would now have been a second one. And a write that an owner gave up on did not bar those behind it, so its repeat could have passed them.

Each rule was taken out in turn, against 34 scripted tests and 200 seeds.

| Without | Scripts that fail | Seeds that fail |
|---|---|---|
| Refusing waiting writes at a takeover | 1 | 0 |
| Waiting while a write that was given up may commit | 1 | 7 |
| Receipts in checkpoints | 3 | 0 |
| The bar behind a write that was given up | 0 | 0 |
| Waiting for the gap | 1 | 2 |
| The moment of what was forgotten | 2 | not run |
| The set of lagging shards | 16 | 48 |
| Doubting the writes behind one in doubt, when its stopped lane loses the link | 0 | 1 |

The rule that nothing catches is reasoned. At first no seed failed without the lagging shards either. That showed the check for early doubt to be empty, since the simulator's clients did not mark their requests as a gateway's.

In 1,000 seeds, 22,256 writes were in doubt and 1,522 were answered from the log. Two thirds of the seeds' gateways have deadlines of 2 s or less, so 14,955 still ended uncertain.

With real processes on a busy machine, a freeze at 660,000 writes a second left 6,721 writes in doubt, and cost a pause of 0.74 s. A kill with 4,096 shards left 6,476, and cost 1.3 s. Neither gave an error or a wrong count.

## Receipts that were lost early

A model acting as tester once saw two large writes lose their receipts within 25 s. We could not repeat that: 509 writes of 1.5 MiB, half with replies as large, ran through seven kills, and the 24 that were in doubt all got a reply and no error.
Two rules forget a receipt before its 30 s, and either may have been the cause: a hand-off that slowed writers wait for, and 128 MiB of receipts on a node. Both give `-UNCERTAIN`, and neither runs a write again.

## Cost

On a busy machine, receipts were 4% of a write node's profile under pipelined `SET`, and 1.5% under the rollout mix. Nearly all of it was one cache miss for each write, where the flush reads its number from the connection's ring.
With that line prefetched, a mix of writes showed 2.3% with 64 shards and 4.2% with 4,096, whose records are too small for the prefetch to help.
Carrying the number beside the ticket in the open batch would remove most of the rest. A thousand gateways were not tried.
