# Staged writes

Area: speed. Kind: decision. State: current.

A write of the rollout mix took 2.4 to 2.7 µs of an owner's loop, and a throwaway prototype did most of the same work in 1.0.
All figures here are from a busy virtual machine. Two runs in a row of nearly the same program gave 1.05 and 1.88 µs. So we ran old and new side by side on the
same cores, each as one write node, two backups and a merge node. Two copies of one server then differed by 3%, and closed loops by up to 10%.

## What the profile showed

Six writes in ten are `IFNEWER`. Each became a node of its shard's list, and was encoded, copied, and parsed four times.

| Share of the loop | What |
|---|---|
| 8.9% | Recent versions: one miss to decide, and another to note the version at the commit |
| 5.3% | The index of uncommitted writes, which parsed and hashed each batch again |
| 5.2% | The shard's queue |
| 4.4% | The memtable's index |

## The design

- **One stage for the node.** It encodes up to 64 writes, from any connections, and then decides them. We copy them, because views into the input would have made a stage of one for each unpipelined client.
- **One line for a shard.** It says whether a plain write may go round the queue, and holds the ceiling of versions. The queue remains the only place where a write waits, and the only one that opens the way round itself.
- **Versions are noted as they are decided.** The table is only an upper bound, so a write that never commits does no harm there. A message that passes the bound then needs no look at uncommitted writes.
- **A batch keeps its keys' hashes.** They are scanned, or linked if there are over 128, only when a key is sought.
- **One policy for batching.** Writes go when they are due and the last flush has committed. The rule that waited for a pause is gone. Thin batches of many shards wait up to three beats.

## What each step gave

These are nanoseconds of the owner's loop for each write, from one pair of runs each. Rows marked * also include other work that landed between the two builds, on the log, on tops in memory and on reads.

| Step | Load | Before | After |
|---|---|---|---|
| The stage, versions and the policy * | Rollout, 165,000/s | 3,654 | 2,794 |
| Batches filled in place, rows fetched together, prefetched replies, the parser | Rollout, closed loop, twice | 1,383; 1,853 | 1,318; 1,759 |
| The same | Rollout, 165,000/s | 3,095 | 3,097 |
| The same | 2,048 shards on the node | 3,069 | 2,883 |
| The same | Through a gateway | 1,649 | 1,614 |
| A gateway's lanes by number | The gateway's own CPU | 1,319 | 1,225 |
| All * | 2,048 shards on the node | 5,326 | 2,883 |
| All * | Only `DEL`, mostly of keys that are gone | 1,734 | 918 |
| All * | Only `INCR` | 1,875 | 1,278 |
| All * | Values of 16 KiB, 4,000/s | 73,084 | 64,081 |
| All * | 2,000 connections with no pipelining | 13,989 | 14,260 |

On a quiet machine the first step alone took write nodes from 3.51 to 3.26 µs. Unpipelined writes gained nothing, since 82% of their loop is in the kernel.
Alone, parsing a command and finding its slot went from 51 to 43 ns.

## Wrong guesses

| Guess | What we found |
|---|---|
| A prefetch at each write's arrival hides its miss. | The prefetch itself took 2.9% of the loop. It seems to hold the processor up until the page is found. Issued back to back, in `PrefetchList`, they take 0.8%. |
| One buffer for all shards, gathered at the flush, stays in the cache. | The gathering took 4%, most of it in following a shard's chain of writes. Commit e84773f has that design. Filling batches in place is simpler, and timed the same within the noise. |
| A prefetched key can be compared with no wait. | `memcmp` reads 32 bytes, often from the next line. Fetching that too took the index, timed alone, from 56 to 43 ns. `SameKey` reads only the key. |
| Indexing a batch at its commit, while it is warm, is cheaper. | Owners showed no difference. With small batches the index rose from 6.2% of a backup to 8.4%, since fewer misses overlap. [The patch](patches/index-at-the-commit.patch) has it. |
| A connection's 32 KiB for each turn is too little. | 256 KiB gave 1,302 and 1,760 ns, against 1,318 and 1,759. |

## What we did not build

These were reasoned from profiles, and not tried.

| Idea | Why not |
|---|---|
| The prototype's one index, with uncommitted writes in the memtable | A new owner takes writes while its memtable is still replaying, so a separate index would stay. What one index would remove is now about 4% of the loop: the scan of hashes and one copy. The memtable's own index, 6%, waits for cells and old keys, as it would then too. |
| Replies that watch a log position | A plain write has only a ticket and a place in a ring. Marking that place takes 0.5% of the loop with a prefetch, and took 1.5% without. |
| Batching by the number of waiting clients, with no trials | Clients that read between their writes would be put in lockstep with the slowest. |

## What is left

With four write nodes in a closed loop, an owner's loop spends 31% in the kernel, 10% in making records, most of it LZ4, and about 30% from parsing to the reply and the memtable's index.
Most of the rest is reads, lookups and scans. The write's own part is thus still about twice the prototype's. With 2,048 shards on a node the loop costs about twice what it does with 64, and no one function explains that.
