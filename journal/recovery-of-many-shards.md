# Failover, moves and restarts with a thousand shards

Area: control. Kind: decision. State: current.

## The problem

A deployment should not have to choose its number of shards, so the default had to rise from 64 to 1,024. But at 80% of its capacity, a cluster of 1,024 shards that lost an owner
paused for 2.1 to 2.8 s and refused hundreds of thousands of writes. With 4,096 it paused for 4.5 s.

## Method

`benchmarks/overload.py` puts eight nodes on three cores, so whatever recovery takes is taken from the writes. Beside it we sampled each thread's CPU and each counter, took call graphs
of the two seconds after the kill, and logged every turn of a loop over 5 ms.

**All figures are single runs on a very busy machine,** whose load average was 35 to 115 on 32 cores. Trust shares of a profile and counts, and take times as rough.
The offered rate was fixed, so when the machine was calmer it was less than 80% of the capacity.

## Where the time went

We expected the epoch changes themselves. They were a small part. The rest was work that grew with all shards at each change of one, and work for each record where a record has only a write or two.

| Cause | Evidence | Change | After |
|---|---|---|---|
| Each step of the map walked every placement to find the node's neighbours | 8% of the write nodes' and backups' loops, with 4,096 shards | They are counted, by the change alone | Gone from the profile |
| Each step of each epoch change sent a report of all shards | 15% of the write nodes' loops. In steady state a report was 71% of the turns over 4 ms | Reports tell the news, and the regular one goes in five parts | 2.6% |
| A shard that only copied old log got every tick, and an acknowledgement of its own for each record | Ticks were 7% | It counts as calm | 2.1% |
| Holders gave each changed manifest its own file, 160 a second | 0.3 of three cores, for ten seconds or more | Four a second, unless the shared file is large | 0.02 cores |
| A new owner looked up every `IFNEWER` on a backup | 18,000 lookups a second at 110,000 writes | [A borrowed bound](#the-borrowed-bound) | 2,100 at 318,000 |
| Replay read each record by itself | 6 to 9 µs of workers' time for each | Reads of 32 KiB into one buffer | 4.1 µs |
| The same | | [The sweep](#the-sweep) | 1.2 µs in the busiest second |
| Backups fetched the dead owner's last records for 8 to 24 shards at a time | 400 of the new owners' reads timed out each second | A fetch of a few small records takes an eighth of a place | Under 100 |
| Moves began at 400 a second and ended at 150 | Hand-offs before moves timed out, so logs were handed over and replayed too | [Few places](#few-places-for-changes-that-can-wait) | |
| The search for the records of sparse segments walked the whole log in one turn; each hand-off walked all tops | 2% and 3% of the long turns in steady state, at a quarter of the default size | Several turns; several tops for each search | Not measured apart |

An owner of 1,024 shards was killed at 240,000 writes a second:

| Program | Longest pause, ms | Writes refused |
|---|---|---|
| Before | 2,200 | 299,000 |
| Neighbours, reports, ticks and larger reads | 1,935 | 129,000 |
| And the bound, the manifests and the places | 1,113 | 0 |
| And the small fetches | 1,013 | 0 |
| And the sweep | 527 | 0 |

A later run of the last program paused for 1,025 ms. With 64 shards the pause fell from 918 to 700 ms, and with 4,096 from 4,550 to 2,802. With 1,024, a frozen owner paused its slots for 1,618 ms,
and a frozen merge node or backup added 130 ms. In a surge on 4,096 shards, a kill cut the rate to 75,000 to 150,000 a second for three seconds, after which it was 345,000 to 520,000.

## The borrowed bound

| Option | |
|---|---|
| A standby keeps a top, ready to serve | Reasoned. With its index it would cost about 7% of every write, all the time, and twice the memory |
| A standby only notes versions | Reasoned. It would have to expand and parse each record, for about 2% |
| An ordinary ceiling from a backup | It is as high as the fastest clock, so half of the next two seconds' messages lie under it |
| **The highest version of each of the latest meters, from a backup** | Chosen, as in the speed patch. It costs nothing until a failover |

Writes that wait in a shard's queue use it too, since the failover's backlog is all there.

## The sweep

A shard's records lie hundreds of kilobytes apart in the node's one log. Our first try made each read cheaper. It gained a third, and the rest was two system calls for each record.
So when 16 shards or more replay, they go through the log together, 8 MiB at a time, on four workers. The price is that all of them finish near the end.

At first that made a restart slower: reads came after 4.6 s, against 3.3, though another run gave 3.5. A third of the loop went into waking 512 waiting replays for each slice of 64 KiB. Now a slice wakes only those that it has room for.

`benchmarks/recovery.py restart --shards 1024 --debt 800MiB --backups 1` had hidden all this, because its debt came from a preload, whose records are long. It now runs the rollout mix. Compare only within a pair.

| | Writes, s | Reads, s | Scans across shards, s |
|---|---|---|---|
| Before | 2.5 | 6.4 | 7.5 |
| Larger reads and the rest | 2.6 | 4.9 | 5.7 |
| That and the small fetches, later | 2.2 | 5.2 | 6.0 |
| The sweep | 1.7 | 4.3 | 4.6 |

## Few places for changes that can wait

The controller paced moves by the clock. Now an owner also has at most 24 such changes under way, or 64 that restore a third member. A change is a dozen turns of several loops and may wait for a hand-off, so
that slows them for any scarce thing, with nothing to measure. It trades the time of a resize for the waits during it.

| A write node is added | Slowest write, ms | Slowest read, ms | Nine tenths of its share, s |
|---|---|---|---|
| 1,024 shards at 240,000 writes a second, before | 2,366 | 3,146 | 5.5 |
| With all changes | 1,324 | 2,760 | 6.7 |
| 4,096 shards at 160,000, with only the first step above | 2,229, and refusals | 3,638 | 9.1 |
| At 200,000, with all changes | 1,650; under 600 for the first nine seconds | 2,961 | Over 12 |

We think that the slowest reads are those behind a scan across shards, which waits for a lull in the moves.

## What is left

- **No row of the goals is shown to hold at 80%.** Of a pause of half a second, 110 to 140 ms pass before the killed owner is found down. We think that the kernel frees its memory before it closes its sockets.
  Each step of an epoch change then waits for turns of 30 ms, in which the backlog is served.
- An owner that stays still pauses a shard to change its standby, backup or merge node, and replies on a connection are in order. So all clients feel each such change. It also lists the shard's tags again.
- A move costs a hand-off of about 4 ms of CPU. By that figure a quarter of 4,096 shards takes more than the slack that three cores have in 5 s.
- A replay still applies and indexes on the loop, which is now its bound. A start still reads the whole log, which [rules out 5 s](restart-in-debt.md#the-floor) at 8 GiB of debt. That size has still not been run, for lack of disk.
- In steady state most long turns at 4,096 shards were ordinary ones: a flush or commit of a thousand records of one write each. Runs of one program differed twofold in their p99, so we could show no gain there.
