# Making a shard cheap

Area: speed. Kind: decision. State: current.

**Problem.** With 4,096 shards nearly every record holds one write. Three write nodes and two backups took 3.6 cores for 50,000 writes a second, and 1.9 with 64 shards. We expected headers, checksums
and the codec. They were under 5%. The profile was pointer chasing: `Logs::Of` 3.8%, `LogStore::Get` 3.2%, `FedTop::applied` 3.2%, `Reach` 2.6%, and sixty more like them, each a miss in the cache.

All figures are single runs on a busy machine, where a miss costs two or three times its usual price.

| Step | What it removed | Figure |
|---|---|---|
| Shards by index; a synced record acknowledged without a search or a posted task; records and acknowledgements as plain bytes; logs prefetched 32 shards at a time; no heartbeat to a follower that gets records; the logs' ticks in turns | The log's own share fell from about 35% of the samples to 8% | 3.64 to 2.85 cores |
| The roles' ticks in turns | 4 to 5% of the samples, and most of an idle node's cost | 2.85 to 2.46 cores, together with [the beat](flush-cost.md) |
| Rings for deques; the top and the batches prefetched too | | The owners' loops 1.47 to 1.32 cores at 80,000 writes/s |
| Hand-offs by age take even turns | A wave of 550 a second, whose repeats made 10,000 frames a second on each node | Not measured apart; `Top.ManyShardsThatBeganTogetherHandOverEvenly` holds it |

The steps within a row were not measured apart. After the second, two write nodes at 120,000 writes a second took 3.08 cores with 4,096 shards and 2.08 with 64. That is 1.5 times, against a goal of 1.3, and it flatters us: the
owners' loops were full, so their batches had grown.

On a quiet machine, at 0674ba5, five write nodes, two merge nodes and four backups took all of 400,000 writes a second in one run each. **The goal is missed: 1.41 times.**

| Shards | Cores | Write nodes | Backups | Merge nodes | p99 |
|---|---|---|---|---|---|
| 64 | 7.71 | 5.35 | 1.51 | 0.80 | 12.4 ms |
| 4,096 | 10.90 | 5.76 | 4.10 | 0.97 | 62 ms |

We had worked on the owners, and the gap that is left is nearly all the backups'. A backup's profile at 4,096 shards has 20% in copying small files and saving manifests, 14% in flushing tiny memtables, 8% in
`TopBudget::Shed` looking at every top after every flush, and 14% in cache misses to apply one write. It applies a record only when the next one brings the commit position, and by then the record is cold.
Filling in that position when the frame leaves, rather than when the record is queued, is the next thing to try.

## Turned down

| Option | Why not |
|---|---|
| One log for all shards that share their members | It is the real cure: one record and one acknowledgement for each flush. But a shard could then change epoch only with its whole group, or would need a second protocol to leave it. Every part of the epoch change and both models would change. |
| Compressing a frame's or a chunk's small records together | It would bring 240 bytes a write near 130, but each of three or four receivers needs its own mix of shards, so each write would be compressed that often. |
| A longer `hand_off_after` for more shards | Five times fewer files. But the merge policy takes twice that time without a hand-off for idleness, and the setting would mean two things. |

## What is left

Each hand-off still makes a file on three holders, and saves a manifest on each. At 4,096 shards that is 136 hand-offs a second under any load that touches them all, and about a core on this machine.
A record of one write still has its 40-byte header and is not compressed, so the log takes twice the bytes that it does with 64 shards.
A node with many shards notices a lost acknowledgement on an idle shard after up to 400 ms, not 50.
