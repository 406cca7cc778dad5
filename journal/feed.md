# The change feed

Area: archive. Kind: decision. State: current.

## The problem

A dashboard that polled each second missed 136 of 1,121 brief outages. The [archive](archive-eras.md) already has every committed write, so the feed only reads that.
[The manual](../docs/feed.md) says how to use it. A first feed is in [a patch](patches/after-0.4.0.patch). This one keeps its server and its search, and has new ids.
The options that lost were reasoned about, and not built.

## Finding a second

A client comes with nothing but an id, at any process, and may be a day behind.

| Option | Verdict |
|---|---|
| One tail of the log, as a standby's follower has, and a ring of recent entries | A reader that falls out of the ring needs a second mechanism. |
| Such a tail for each reader | It starts at a base, so each new connection reads an hour of objects' heads. Memory and requests grow with the readers. |
| **Each `XREAD` is a function of its id, over one shared cache** | Chosen. Nothing belongs to a reader but its unsent reply. |

Objects are named by their backup's clock, appear late after an outage, and may repeat each other. So the search trusts no order. For each shard it takes any section that has passed the second, and follows the sections' pointers back.
That proves the second whole, and names the object if one is missing. A change's position is its place among the shard's records of that second, so it is the same whichever backup's copy is read.

## A second with two contents

After the clocks are set back, two chains have the same seconds. A process that stores nothing must learn from the id which of them its reader was given.

| Option | Verdict |
|---|---|
| The patch: the repeated seconds are a hole, whose gap lies where the old chain ended | The feed pauses for as long as the step. An object that is under way can take a reader past the recorded end, which was a silent miss until chains stored another field. Archives of 0.5.0 lack that. |
| The era in the id, alone | Steps before `tercet upgrade`, and some small ones, begin no era. |
| A hash of the log positions at which the second begins | Exact, but the first id of a second would wait for the records of all its shards. |
| **The era, and a digest of the chains that the reader is on** | Chosen. The era says where to go on, so the feed is back within seconds. The digest makes it sound: a process that would go on from other chains gives a gap. |

With the digest, the rule for which chain answers for a second only decides how narrow a gap is. So it is the simplest: the last in the log that has begun by then.
The era lies above the milliseconds, so that ids rise as in Redis. They are then no longer times, which is why `resolved` has `time_ms`.

A plain time has no digest. If the clocks showed it twice, the consumer's export may be of either, so it begins with a gap.
An id also has three digits of its cluster's id. Without them, a reader that was moved to the new site after a switch missed all that this had taken until then.

## Where a gap goes

| Option | Verdict |
|---|---|
| In the hole's first second | A reader may already be past it. |
| For all slots, wherever `export --at` is refused | One shard's salvage would make every consumer read everything again. |
| **In the last second before the shard's next chain, once that second is over** | Chosen. Whoever then reads the slots from the cluster gets a state from which the feed is whole. |

The hole's other seconds have no `resolved`. One bit of the id carries that to a process that does not know of the hole.

`DELPREFIX` needed nothing, as the owner logs a tombstone for each key. A user with key patterns gets a filtered stream, since a stream has no range to narrow.

## Speed

These are local trials with `benchmarks/change_feed.py`, on a busy machine: 256 shards, 3.9 million changes in 8 s, and about 130 bytes of archive for each. S3 is the tests' mock, with 25 ms for a request and 60 MB/s for a stream.
Each backlog run has a new process, and includes its reading of all bases. The figures are millions of changes a second, from three alternating runs.

| Reader | Folder, at first | Folder, now | S3, at first | S3, now |
|---|---|---|---|---|
| All changes | 0.62, 1.17, 0.78 | 0.83, 1.22, 1.26 | 0.48, 0.50, 0.60 | 1.11, 1.16, 1.15 |
| `probe:*` | 4.0, 5.3, 3.9 | 5.8, 6.3, 6.0 | 0.99, 1.37, 1.43 | 2.34, 2.35, 2.36 |
| `*:none` | 2.9, 3.5, 2.9 | 5.1, 5.4, 5.2 | 0.93, 1.16, 1.20 | 1.90, 1.92, 1.88 |
| Each of eight with `probe:*` | 2.1, 2.9, 4.4 | 2.7, 4.2, 4.9 | 1.07, 1.14, 1.32 | 1.27, 1.25, 1.13 |

The worst gap was S3, where a reader fetched 24 MiB side by side, and then fetched nothing while it worked through them. Now other workers read ahead for a reader that is behind.
Entries also go into chunks, in place of a string that was zeroed and copied as it grew. The two were measured together. A filtered reader makes almost no entries, so its gain is that of reading ahead.
The mock shares one Python interpreter with the readers, which may be what holds the last two rows.

| Phase | Limit | Measured |
|---|---|---|
| From a `SET` to a filtered reader, at 500,000 writes a second | The archive cuts a second 1.25 s after it began | At p99, 1.76 to 2.09 s from a folder, and 2.11 and 2.29 s from S3 |
| A filtered pass with a cold cache | Two expansions of each record: one to count, and one to read | 0.2 to 0.3 µs of CPU a change |
| Each further filtered reader | One expansion | 0.08 µs |
| A reader of all | Copies of each value | 0.7 to 0.9 µs |

The process took at most 365 MiB. With 1,500 clients that asked and never read, it took 540 MiB, and a filtered reader beside them still got every change, at 0.56 million a second.

## How the tests were seen to fail

| Without | What fails |
|---|---|
| The digest | `FeedBeforeEras.AStepBack*`, with a silent miss, and `ChangeFeed.AnIdOfAnotherRange*` |
| The bit for a hole | `ChangeFeed.AnIdFromAHole*` |
| The gap for a repeated time | `FeedClocks.ATimeThatTheClocksShowedTwice*` |
| The move to the next era | `FeedClocks.AStepBackOfHours*` |
| The wait for a gap's second | `ChangeFeed.AGapComesOnly*` |
| Counting a pattern's steps | `ChangeFeed.ACostlyPattern*` |
| One change in 97 | `FeedSeeds.EveryAcknowledgedWrite*` |

`FeedSeeds` found one mistake. A shard that was down across two steps got the error for a step with no era, since the present of a later era was compared with its second.

## A second trial

Three redis-py readers, of one, two and 16 streams, took each request to one of two feeds at random. Their entries were compared, key by key and in order, with 30,000 acknowledged sets, deletions and transactions, some with expiries and some of 900 KB.
From a folder and from MinIO, they were exact and had no gap through a killed owner, backup and feed, a frozen backup, a resize of both roles, a purge, and a kill of all nodes for 6 s. So was a reader that then began from the first id. A stop and start of the archive gave each stream one gap.
Beside 3,000 stalled clients the process took 241 MiB, and a reader got all its changes and then the error of a demotion.

The search for forks reads the heads of objects 3 s ahead. In local trials with the mock of S3 on a very busy machine, a cold backlog of five seconds was up to 11% slower. The delay at p99 was 3.02, 2.13 and 1.97 s with it, and 1.98, 2.00 and 2.06 s without.

## What is left

- The digest can collide. [TF1](bugs/TF1-silent-misses-of-the-feed.md) has that, and three silent misses that were fixed.
- A chain is served only once it has a base, so a stream waits after a hole until its shards have been copied.
- Two backups that each begin a chain can cause a needless gap. A reader that comes late may get a gap in place of the last changes of a broken chain.
