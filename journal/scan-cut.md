# Scans across shards: the cut, the directory and the roll call

Area: scans. Kind: decision. State: current.

**Problem.** With 55 scans across shards a second, a cluster that took 2 million writes a second took 1.48 million, at a p99 of 3.4 s. With 4,096
shards it took 200,000 of 600,000. There were four causes:

1. A scan pinned, and then checked that no write had landed. In a hot range one always had, so it tried again with a *hold*: writes were kept out of
   the log, and the scan waited for those already in it. That emptied the pipeline of replication and syncs twice for each scan.
2. It surveyed and pinned every shard, though ten meters lie in at most ten.
3. Each of those range reads had its memtable sorted again: 27% of an owner's CPU on the rollout mix.
4. It confirmed each shard's epoch with its own round of messages.

Figures from real processes below come from a machine that was busy with builds (load 60 to 80 on 32 cores), so only large ratios mean anything.

## What a cut puts off

| Option | Verdict |
|---|---|
| Put off each reply that depends on a later write: acknowledgements, reads, nils, backups' answers | Four places must each know what a reply depends on. A write outside the range that follows one inside it on the same connection is a fifth case. |
| **Put off declaring the record committed** | Chosen. Nothing is shown before it commits, so one test in `Leader::AdvanceCommit` covers all five, and reads need not wait at all. |
| Cut at the end of the log, not at the commit position | Later writes need a sync before they could commit, which would hide the round trip. But reads must then wait for the records before the cut, on backups too, and two overlapping cuts must agree on one position, or each can see a write that the other misses. Not built: the table below leaves it little to gain. |
| Timestamps, and no waiting | Clients order writes through channels that the cluster can't see, so that needs clocks with a known error. |

A cut that only watches is as safe as one that holds: a commit in its range spoils it. So a hold can end, or be refused, at any time, and
`models/cut.pml` lets it. The model has two shards, two scans (one on backups), two writes to each shard, and both kinds of epoch change. It has no
error in 56 million states, and each of its eight rules, taken out, gives a counterexample. Its first version passed with every rule taken out,
because an `mtype` starts at zero and no scan ever cut. The broken variants are what showed that.

In the simulator (`ScanDelay`: four write nodes, syncs of 1 ms, 1,400 writes a second into each scan's ten meters, 100 scans a second), p99 in ms:

| Round trip between nodes | Writes, no scans | With scans on owners | On backups | The scans, on owners |
|---|---|---|---|---|
| 0.2 ms | 9.9 | 10.0 | 10.1 | 4.5 |
| 1 ms | 11.0 | 10.7 | 10.7 | 6.6 |
| 2 ms | 11.8 | 12.0 | 12.1 | 11.3 |
| 4 ms | 13.6 | 15.7 | 16.5 | 36.6 |

The simulator charges nothing for CPU. On real nodes a long turn of the loop acts like a long round trip.

## How much of the time scans may hold

A client writes to all owners, so it waits whenever any of them does. Three rules were tried against the old test of one writer and up to 24
scanners that never pause, which demands a third of the writer's undisturbed rate, or 22,222 writes.

| Rule | Result |
|---|---|
| Each owner's own credit, a third of the time in which it blocks a write | 1,455 writes in the worst seed: three owners' thirds add up to all of the time. |
| And each coordinator rests after a cut that blocked | 20,760: coordinators' shares add up too. |
| And owners tell all scans to rest three times as long as they blocked | Passes. But on a loaded cluster it rested after every scan, and 1,165 holds refused for lack of credit made 410 conflicts in 16 s. |
| **Owners count the time in which any hold stands, allow two fifths of it and a burst, and name one moment for all waiting scans** | Chosen. The credit and the priorities are gone. 11 refusals and 169 conflicts in a like run. |

Scans that wait for the same moment overlap, which gives what one shared cut would, with no second protocol.

## The directory

| Option | Verdict |
|---|---|
| The prefixes of each run, stored in its table | The owner does not have the deep files, and it is still a look-up for each shard and run. |
| A filter for each shard | A range can't be probed, as any tag may lie between two others. |
| **One sorted set on each owner, fed by commits and filled by reading each shard once** | Chosen. It changes no format, and does not exist until a scan asks. |

It turns the range into reads of single tags. Those use the memtable's list for the tag and the tables' tag filters, so nothing is sorted.

- The first listing read every key, 4,096 at a time and one shard after another. On a loaded node that took longer than a 20 s benchmark, and until then
  scans took the old path: sorting was still 16 to 19% of all CPU. With 4,096 shards one node had listed 539 of its 2,048 after 13 s. Now the query returns one key for
  each tag, and a sixteenth of the shards are listed at once.
- The look-up for each write was a cache miss, 4% of an owner's loop. Prefixes now wait in a buffer of 32 while their cells are prefetched, across batches,
  since with thousands of shards a batch holds one write.
- The set that a write looks in has 128-bit hashes. With 64 bits, 40 million meters would give a chance of about one in a million to lose one from scans.

Paging through everything, as an export does, still surveyed every shard for each page. Now owners name their first tags when they are located,
and the node guesses from its last page how many it needs. A page of 205 rows over 1,024 shards then takes under 30 snapshots and no survey, where it took a read
of every shard. A guess that falls short costs one attempt, and the survey follows.

## The roll call

Confirming 4,096 epochs one by one would cost more than reading ten meters. A member now answers for all the epochs that it shares with an owner. It sends the
list only when it has joined or left some epoch since the asker last heard, and otherwise one number. A digest of the list would be as small, but one shard in
mid-move would then void the whole answer.

## Together

Two write nodes and two backups on eight cores, 150,000 writes a second of the rollout mix, 100 ranges a second over ten hot meters, one run each:

| | Ranges answered a second | Their p50 | p50 of reads on the same connections | Server cores, without and with the ranges |
|---|---|---|---|---|
| Before | 72 | 3,670 ms | 3,900 ms | 2.73, 2.89 |
| Cut, directory and roll call | 101 | 590 ms | 295 ms | 2.52, 2.57 |
| And the last rule for holds, and the quick listing | 94, all that were sent | 178 ms | 32 ms (15 with no ranges) | 2.27, 2.30 |

With no writes, 400 ranges of 500 rows a second, less the CPU of the same cluster at 10 a second (`tercet bench --ops range --backup-share 0 --meters 40k --rate 400`):

| Shards | CPU for each range, all servers | p50 | p99 |
|---|---|---|---|
| 64 | 1.9 ms | 3.3 ms | 15 ms |
| 4,096 | 1.7 ms | 5.4 ms | 110 ms |

The tail with 4,096 shards comes with the idle cost of 2,048 shards on a node, whose ticks fill the profile. The floor for 500 rows is about 0.2 ms; the rest is
spread over wake-ups, encoding each row for the coordinator, and sorting rows twice. At 25 ranges for each million writes that is 50 ns a write, so it was left.
On the rollout mix, scans of both kinds and the directory are now about 2% of all CPU.

On a quiet machine, with four write nodes, two merge nodes and four backups, and 600,000 writes a second of the rollout mix in a contiguous surge. Each row is one
run of 20 s, with p50 and p99 in ms:

| | Writes | `GET` | `PREFIX` | `RANGE` | Server cores |
|---|---|---|---|---|---|
| No ranges | 7.2, 61 (a wave of hand-offs; calm seconds had 11 to 13) | 2.2, 6.4 | 2.4, 6.8 | | 7.21 |
| 98 ranges a second, none refused | 7.2, 15.2 | 2.5, 6.5 | 2.6, 6.5 | 8.7, 21.2 | 7.17 |

Against the calm seconds that is 1.2 to 1.4 times, and these two runs can't tell the scans from the noise. At 400,000 writes a second on five write nodes a `RANGE` took
5 and 10 ms with 64 shards, but **69 and 137 ms with 4,096**. That run was not profiled. A scan waits for four turns of every owner's loop, so long turns are the first suspect.
