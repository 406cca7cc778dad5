# What is left of a write's cost on owners and backups

Area: speed. Kind: decision. State: current.

## The problem

Owners, standbys and backups took about 6 of a busy write's 10 µs, against a roofline of about 2. The plan was to flatten
the owner's batch and record work, and to enter a write in one index, for 0.5 to 0.8 µs.

**The profile has no such sum in one place, and the roofline is not reached.** All figures are local trials on a machine
with a load of over 100 on 32 cores, with the data in memory. LZ4 took about three times as long there as
[on an idle one](write-costs.md), so read them as shares.

## The profile

These are nanoseconds a write, by whole call stacks, at 297,000 writes a second of the rollout mix in its surge. The
cluster had two write nodes, two backups and 256 shards, and took 8,860 in all.

| Owners' loops | 3,880 | Backups' loops | 1,710 |
|---|---|---|---|
| LZ4 | 520 | Indexing, on two | 240 |
| Parsing, checking and encoding | About 600 | LZ4 | 150 |
| Sending | 340 | Receiving | 170 |
| Building frames | 115 | Checking records, and the log | 150 |
| Entering the open batch, or the queue | 330 | Copying to the memtable | 75 |
| The rest of making a record, and the log | 230 | Sending | 130 |
| The memtable and its index | 170 | | |
| The standby's part | 105 | | |
| Dropping settled receipts | 70 | | |
| The directory of tags | 40 | | |

The rest is mostly reads, replies and turns. Plain `SET`s on 64 shards took 2.3 µs on the write nodes and 0.95 on the
backups. So the other half of the mix's cost is its reads, scans and lookups, and its smaller records.

All copies of bytes together were 5% of both roles' samples, in over twenty places, of which the largest was 0.5%. With
1,024 shards and 60,000 writes a second, a record held about 1.3 writes and cost about 4 µs over its four copies. That is
spread over a dozen cache misses, and only [fewer records](long-beats.md) remove it.

## Options

| Option | Outcome |
|---|---|
| Send all records under 16 KiB from one buffer for each peer, which is used again | Not kept. A record of over 1 KiB was two pieces of its frame, each with its own allocation, and smaller ones were copied twice. Its samples went from 60 to 51 ns, and three pairs gave both roles -5%, 1% and 4%. |
| One index for uncommitted and committed writes | Not built. The uncommitted one is an array that is only appended to, and searching it took 6 ns a write. |
| Backups index only when read | Not built. In the mix each shard of a backup is read several times a second, so it saves nothing. With no reads it would save under 400 ns, but a failover sends reads to all shards at once, and each would first index up to 32 MiB on the loop. [Indexing only the log](backup-top.md) has lost before. |
| LZ4 that skips faster, at 3 and 8 | Compressing fell from 438 to 326 and 160 ns, and the logs' threads rose from 295 to 331 and 372. All roles took 10.05, 10.08 and 9.79 µs. A real disk and network would take more back. |
| No LZ4 | 10.28 µs. |
| XXH3 with `-O3`; with AVX-512 | A sector took 31 and 30 ns against 37. That is under 10 ns a write. |

[One patch](patches/write-pacing-trials.patch) has that buffer.
