# Two billion keys on real machines

Area: speed. Kind: figures. State: of its time.

Both runs were of [unreleased code](after-0.4.0.md), whose patch also holds their summaries. "Landed" below means landed in that code.

## The question

Release 0.4.0 has run only on one machine. There its nodes share one disk and one kernel, a packet costs almost nothing, and no more than about 100 million keys fit. So one question needs real machines:

Does Tercet hold 2 billion keys at 2 million writes a second of the rollout mix, through gateways, for ten minutes, while it loses a machine of each role and the leading controller?
And does it then come back from a power cut of all its machines, with one of them absent?

| Goal | |
|---|---|
| Answers | Every one is right, also when keys are read back after the power cut |
| Write p99 | Within twice that of a lone synced write over the same links, or 25 ms if that is more |
| A killed owner | Its slots pause for under 500 ms |
| Server cores | At most 134, if the size of the disks allows. An earlier run of [unreleased code](patches/after-0.2.0-speed-work.patch) had 268 |

A small rehearsal comes first. It tries the scripts, and shows how small the machines can be.

## Method

The machines are virtual, with 4 GiB of memory for each core and 24 GiB of free disk. They differ in speed by up to a factor of two, and their traffic passes through tunnels on their own cores. None was left out for being slow.
Each ran `deploy/host.sh`. One more machine recorded status, ran `tercet probe` through a gateway, timed a lone `SET` after every 20 ms, and timed a one-byte echo to each write machine.

| Process | Flags |
|---|---|
| Write node | `debt_limit_bytes=2GiB`, `cache_bytes=1GiB` |
| Merge node | `debt_limit_bytes=1GiB`, `cache_bytes=1GiB`, `merge_threads=1` |
| Backup | `debt_limit_bytes=1GiB`, `cache_bytes=1GiB`, `memtable_bytes=1GiB`, `--wal-dir` |
| Gateway | `--threads 1` |
| Each of 16 generators | `--meters 40M --rate 607k --surge scattered --threads 1 --connections 16 --tick 1ms --timeout 20s --state FILE` |

The runs depart from the question, or from a real site, in these ways:

- **The values are small.** The *state* mix has 0.4 TB, and not 30.
- **The power cut did not test the syncs of deep files.** Only 8 GiB of each disk can be made to lose its unsynced writes. That part had the write nodes' folders, etcd, the controllers and the backups' logs. Even there, direct writes survive, as the log's are, and no block is torn.
  So the cut was little more than a kill with no closed connections and an emptied page cache.
- The gateways and generators kept their power, since the generators know what each key must hold.
- The owner and the leader, with its etcd member, were killed, so their peers heard at once. The merge and backup machines were cut off, and so fell silent. No write machine fell silent under the load.
- The read-back went through gateways, so it read each key from its owner and from one backup, and not from both. A gateway asks the owner if a backup refuses.
- A pause is the generator's: it includes the wait behind other slots' replies on the connection.

## The rehearsal, and why not 134 cores

Three copies with their garbage are 780 GiB, and a disk counts as full at about 19. With room for uneven shares and a loss, that takes 54 holders. Beside 18 write machines of four cores, 134 cores leave one for each holder.
So we rehearsed at that density, with 15% of the load: 300 million keys and 300,000 writes a second on four write machines and nine holders of one core.

It held the rate for the 74 s that we watched, but only just. The holders' machines were full, with up to a fifth of the core stolen, and a second's write p99 lay between 0.1 and 1.9 s. **So the full runs had two cores a holder, and 183 in all.**
There a holder's machine used 0.96 cores in the mean, of which the node had half. 134 cores were never tried at full size.

| The rehearsal also found | What came of it |
|---|---|
| A generator that missed its `--start-at` had already removed its state file, which cost us the preload | It now saves the state again |
| The generator reads all keys before and after a run, which would take 20 minutes at full size | `--sample-share` |
| After the power cut, all shards served at 53 s. But clients with a million requests queued on four connections went on getting `-CLUSTERDOWN` for a minute, as a gateway's bar covers all input that it has gathered | With 16 connections and faster holders it lasted about 10 s |
| Shards that went on without the absent node set aside log records and the files of a merge, and warned that they might be the only copy | Nothing was lost. It looks like [X42](bugs/X42-a-plain-salvage-sets-files-aside.md) |

## The first full run (db4c6a49)

The preload took 6 minutes, at 5.6 million keys a second, and left 194 GiB a copy. In the surge that grew to 255 GiB and stayed there, and debt stayed at 7 GiB.

| Goal | Result |
|---|---|
| The rate | Met: 2,003,057 a second over ten minutes, with no failed write. Four `RANGE`s failed |
| Answers | Met. A random fifth of the meters, 400 million keys, was read back. `tercet check` passed 321,188 operations |
| Write p99 of 44 ms, as a lone write had 22 | **Missed:** 1,573 ms, with a p50 of 109. Beside the load a lone write had 28 and 140, and the echo 2.1 and 12 |
| A killed owner | **Missed:** 3.4 s. But a move for slowness, with no fault, had paused as long |
| The power cut | 880 shards served after 12 s, and all after 57 |

The lost merge node's 14 GiB had all their copies again within 47 s, at up to 750 MiB/s in all.

### The judge made most of the tail

Shards changed their owner about three times a second, all run long. The judge of slow nodes took half the shards of any write node whose loop ran four times as late as its peers' for 1.2 s. That was 4.4 ms against 1.1, while the median node's commit p99 was 55 ms.
The nodes that got those shards were then the next to stand out. In the two minutes in which the judge had used up its bound and moved almost nothing, write p99 was 270 ms and `GET` p99 324. Over all ten they were 1,573 and 6,619.

A move costs much more at this size than in any local run, because of scans across shards. A new owner must list the shard's tags, which reads 230 MB of tables on a holder. Until then every `RANGE` searches that shard whole,
and every `RANGE` also waits for its replay. They took 2 to 12 s, and the `GET`s on their connections waited behind them. Even a new epoch with the same owner dropped the listing, so four shards a second were listed again.

| Option | Outcome |
|---|---|
| A late loop moves no owner unless it is over a quarter of the usual commit p99, or over 25 ms | Chosen. A write waits about four times for its owner's loop, so a smaller delay can't double its latency. On a fast cluster the floor stays near its old 1.5 ms |
| A higher fixed floor, or a longer wait | Not built. The first is wrong for fast clusters, and the second delays every real relief |
| Keep the listing when the owner stays | Built too |
| Pass the listing to the new owner, or keep the tags in the tables | Not built. It is the remaining cost of a move |

The second run does not show that this helped. The price is that a write node with half its CPU keeps its shards on a cluster whose commits are slow anyway, until its loop is late enough to matter.

### Mistakes in running it

We ran `perf report` on three of the machines for nearly three minutes of the surge, at the lowest priority, and packed every machine's logs. That may have added to the tail from second 600 on.
The cluster also stood idle for five minutes before the read-back, which cost about 20 core-hours.

## The second full run

It had new machines of the same sizes, on which the echo took 3.5 ms against 2.1. The code was d2e62f74, which has the judge's new floor and the release's write path, with five changes to overload and failover that had not yet landed.
Four of them landed as f991dfbb to b28028e6, the kept listing among them. The fifth gave clients that are behind their pace a larger share of each turn, and had not landed when we wrote this.

| Goal | Result |
|---|---|
| The rate | Met on average, at 2,002,952 a second. **But 303,164 writes were never sent,** as generators had a million requests outstanding after the owner's kill. 49 `RANGE`s failed |
| Answers | Met. A random 400 million keys were read back, and `tercet check` passed 259,993 operations |
| Write p99 of 48 ms, as a lone write had 24 | **Missed:** 7,143 ms, with a p50 of 141. Beside the load a lone write had 40 and 172, and the echo 3.5 and 17 |
| A killed owner | **Missed:** 6.1 s. One generator that we watched stopped for about 1.3 s, and the longer pauses came in the overload that followed |
| 134 cores | **Missed:** 183. The nodes used 42, and their machines 94 |
| The power cut | 888 shards served after 10 s, and all within 65 |

Before the faults it was calmer than the first run, with a write p99 of 475 ms against 1,884, and a `GET` p99 of 1.0 s against 8.4. Over the ten minutes it listed 1.25 shards a second against 4, and about 1.75 changed owner against 3.
The judge now mostly blamed write nodes' links, at round trips such as 13 ms, and the new floor does not cover that. **With one run each, on different machines and with many changes between them, no gain can be put down to any one change.**

**The failover was worse, and is not fixed.** The killed node had 65 shards, and its standbys went from 56 and 57 to 88 and 90, which is about 175,000 writes a second each. After 9 s one of them ran 25.6 ms late. That counts as severe, so the judge took all its shards.
They went to its own standbys, which then had 84, 94 and 101, and one of those was the dead node's other heir. Writes took up to 12 s, and were back after 54 s. The lost merge node also paused writes for 5.7 s, against 1.2 in the first run; we did not trace that.

We would try these next:

- Do not judge a node by its loop while it holds far more than its share. The leeway goes by the requests that it serves, and those fall when it is overloaded.
- Spread an owner's shards over more than two standbys, so that a failover adds less than half to any node.
- Weigh a slow link against the usual commit, as a late loop now is.

## What it cost

The rehearsal took 11 core-hours, the first run 139 and the second 117, so 267 in all. There was no run of the *history* mix, and none with more write nodes for each machine.
