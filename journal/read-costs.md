# What is left in the cost of reads

Area: speed. Kind: decision. State: current.

**Problem.** Reads, scans and lookups were said to be half of the rollout mix's CPU, and three goals waited on them: twice Valkey with five reads for each write, twice Valkey with no pipelining, and 0.3 cores under a light load.

**Result.** Meter scans cost 14 to 22% less. The other steps are each worth about 1%. **None of those goals is nearer in any way that we could measure.**

## Where the time goes

These are shares of all roles' CPU, from profiles with call stacks on a **busy** virtual machine, with three write nodes, a merge node and two backups.

| Rollout mix | Share |
|---|---|
| Sends and receives in the kernel, the log's included | 20% |
| Holders' searches, with their disk reads. A memory file system inflated this. | 9% |
| Indexing memtables, which a read sets off but each write causes | 8% |
| The rest of reads, scans and lookups on owners and backups | About 8% |

So a flat path for lookups and scans, with no object or callback for each, could save at most part of the last row. We did not build it. Their queries already share one frame for each holder in a turn.

With no pipelining, `send` alone is 49%, and `recv` and `epoll_wait` 14%. Valkey pays those too. Under the light load 60% is the kernel, and the gateway's part of that is 27%.
With five reads for each write, the largest items in our own code are prefetches that wait for their page's address.

## The steps

| Step | Gain |
|---|---|
| A scanned row's state is parsed once, not three times. Memtable values are prefetched. A meter's rows are encoded at once, not after the confirmation, when they are cold. | Together, side by side: 61 to 53 and 60 to 47 µs for a meter in the top, and 110 to 93 in the deep levels |
| A connection finds its reads of a slot with `wmemchr` over at most 1,024 slots, and not through buckets and links. | About 1% of the profile with five reads for each write. Paired runs were within their noise. |
| A staged group's states are parsed before any value is copied. | Not timed alone. Most of that function's 1.5% was a wait for earlier stores. |
| Cuts and pinned scans rule a written key out by its first eight bytes. | Not timed. The comparisons were 0.6% with 1,024 shards. |
| A backup's record no longer touches its shard's cold object. | Not timed. That miss was 0.8% with 1,024 shards. |
| A range across shards is narrowed by a survey of an eighth of them, and by none if it has no `LIMIT`. | With 64 shards, 72 or 64 searches in place of 128. Our one pair of runs was spoilt by other load. |

A sample can fall short, and the scan then surveys all shards as before. In a test of 200 pages that happened at most three times.

## Tried

Two clusters ran side by side on the same cores. Figures are µs for each write.

| Trial | Result |
|---|---|
| Reno in place of BBR on accepted sockets | Nothing: 17.7 and 18.9 against 17.7 and 18.7 with no pipelining, and 5.65 and 5.60 against 5.51 and 5.70 in the mix |
| Huge pages at the fault (`MALLOC_CONF=thp:always`) | 15.0 and 15.7 fell to 13.4 and 14.1 with five reads, and 5.37 and 6.08 to 4.59 and 5.71 in the mix. It is the largest gain that we found, but [can stall a loop](page-faults.md). Runs this short also count the heap's growth. |

Pipelined `DELPREFIX` of 20 keys took 19 µs over many tags, and 44 µs inside one. That is 1 to 2 µs for each key, so we left it alone.
