# Reads ride on the packets of the log

Area: speed. Kind: decision. State: current.

## The problem

The rollout mix has four reads for 100 writes, and they made a fifth of its cost. `benchmarks/mix_parts.py` leaves one kind
after another out. These are µs for a write, in three runs on an idle machine of 32 vCPUs, at 600,000 writes a second.
Shards handed over every 4 s, which makes merges dearer than they are by default.

| Mix | Before | After | Packets for 1,000 writes, before and after |
|---|---|---|---|
| All | 7.45, 7.97, 8.13 | 9.56, 7.29, 7.48 | 205; 190 |
| Without `PREFIX` and `RANGE` | 6.94, 7.01, 7.08 | 7.87, 6.53, 6.62 | 199; 187 |
| The same, with all reads on owners | 6.75, 6.61, 6.80 | 6.92, 6.71, 6.53 | 178; 174 |
| No reads | 6.24, 6.40, 5.93 | 5.89, 6.08, 6.07 | 131; 128 |
| No late messages either | 5.88, 6.50, 5.62 | 5.77, 5.86, 6.08 | 128; 128 |
| All, on 8 write nodes and 4 backups at 400,000 | 15.2, 16.9, 14.4 | 12.8, 14.4, 14.2 | 443; 389 |

The host took cores away in the first run of the new program, for 79 s, and in the second of the old, for 51 s. In the
undisturbed runs the whole mix gains 0 to 10%, and its scans still cost 0.8 µs and its other reads 0.5. "After" includes the
[changes to scans](scans-in-two-round-trips.md) and the small ones below. They were not timed apart.

A read's own work is a few µs. The rest is packets: an echo and its answer on an owner, and a question, an echo and an
answer on a backup. A thin stream of reads shares few of them. On real machines, where a packet costs ten times as much, reads
added 40,000 packets a second to the owners' 95,000.

## The design

Only a gateway can tell a client that waits for each reply from one that does not. So it marks as **unhurried** the reads
of a client that pipelines, only reads, and is served in rounds beside a stream of writes.

- **An owner** begins them at its next flush. Their question then leaves with the records, and the partner sends the echo
  with its acknowledgement. If its disk is slow, the echo leaves at the slow beat, so no read waits for a disk.
- **A backup** begins them at the slow beat, when its acknowledgements go to the owners. The answer takes along the records
  that were waiting, so an owner skips one slow beat after each answer.
- **They go to the backup that is a member,** which the map now lists first. Its question needs no echo.

The confirmation itself is unchanged: a read only begins later. These are packets with data for each second, in local
trials at 500,000 writes a second.

| Between | Before | After | With no reads, in an earlier trial at 600,000 |
|---|---|---|---|
| Backups and owners | 5,400 to 6,000 | 3,350 to 3,500 | 3,500 |
| Owners | 4,050 to 4,180 | 3,060 to 3,140 | 2,430 |

## The price

Only clusters of 16 nodes or more still pay this. In smaller ones, reads [wait for one beat](slow-seconds.md#options).

| Median and p99, ms | Before | After |
|---|---|---|
| A pipelined read on an owner | 10; 17 | 15; 29 |
| On a backup | 13; 22 | 21; 41 |
| A write | 15; 23 | 15; 23 |

A client that waits for each reply, and any client beside no stream, is as fast as before. If one backup is a member of
most shards, it gets most unhurried reads.

**One result is not explained.** With all reads on owners, the writes' p99 was 32, 26 and 51 ms, against 22, 22 and 23 before.
The merge node is busiest in that part, and the reads' p99 stayed near 31, which suggests the disk. No other part showed it.

## Options

| Option | Outcome |
|---|---|
| Nodes pace all questions in a stream | Not built. An operator's lone read would take four times as long. |
| One question under way at a time | Not built. A round trip is 2 ms here, so it would allow as many as there were. |
| The gateway reads such clients every 8 ms | Kept, [in its rounds](gateway-rounds.md). It aligns the bursts, but each still made its own packets. |
| One flat question for all of a backup's shards | Not built. The messages of single shards were under 2% of the profile. |
| The gateway asks the partner itself, beside the owner | Not built. It would save a round trip for lone reads too, as witnesses do for scans. Replies would have to wait in the gateway. |
| Lookups wait for a beat | Not built. Their writes would miss the flush. They added 150 packets a second. |

## Smaller changes

These are shares of profiles, from local trials.

| Change | Before | After |
|---|---|---|
| The estimate of garbage bisects an index block, where it copied every key | 1% of the mix | Too small to show |
| A tag's entries in a memtable are eight lists, whose cache misses overlap | Walking 1.5%, linking 0.4% | 0.9% and 0.8% |
| A staged `GET` copies its key whole. g++ had made a loop of single bytes. | 5% of an owner in `five-reads` | Not timed apart |
| A page of `SCAN` is one bundle of keys, from the holder to the reply | 2.95, 2.49 µs a key; 4.2, 3.3 at `COUNT 100` | 0.63, 1.07; 2.2, 2.4 |

The eight lists first had neighbouring cells, which made long runs in the table and doubled the cost of linking. They are
now scattered, and that was not profiled again. A list of keys in place of entries would spare the walk, but two keys with
one hash would hide each other.

## A trial

It found no wrong answer, and two faults.

- **The member was not first.** The controller listed it first, but a map's step named the readers in the order of the backups. So in
  a new cluster with two backups, one got every unhurried read, and half of those needed an echo. Steps now keep the order.
  The figures above are from before that.
- **A user with a `scan-rate` got 250 scans a second from a backup,** whatever the rate. Four of its scans run at once, and each spent
  its turn waiting for the slow beat. In the simulator, 400 ms of scans took 1.6 s. Such scans now begin at once.

Only 2 of 120 seeds with gateways had an unhurried read, and none a late echo. Three Chaos sites now lead there, and
`tercet_sim --force` turns them on together. 400 seeds then passed, with a million such reads and 356,000 late echoes. Without the
rule that a connection's reads keep their order, one seed in 60 failed. None failed when an echo's stamp was ignored, so that rests on
`staged_read_test.cc`. Two runs of real processes under kills and freezes, one half 0.5.0, passed `tercet check` and the bench's checks.

| Local trial beside 100,000 writes a second, twice each: reads a second on owners | Before | After |
|---|---|---|
| One caller that waits for each reply | 518, 451 | 986, 918 |
| Eight such callers on one connection | 944, 983 | 667, 689 |
| The eight, just after the stream | 4,662, 4,787 | 4,777, 4,825 |

The gateway can't tell eight callers who wait from one who does not, so they pay the price too. And nothing evens out which backups are
members. After a backup has restarted, the other keeps all those places, and so gets all unhurried reads.

The writes' p99 beside owners' reads is still not explained. In three local trials on a crowded machine it was 58, 84 and 99 ms with
those reads, and 59, 92 and 77 with no reads, so the noise was too large to tell.

## What is left

The read targets are missed, and no one function has over 6% of a role. These are µs of all servers, before the changes, on 256 shards.

| Request | Measured | Where it goes | Limit |
|---|---|---|---|
| Cold `GET` | 7.6 | Holder 3.4, owner 3.1, gateway 1.0 | Reading, checking and expanding a block of 4 KiB is 1.9. The target of 5 leaves 2 for the owner and the search. |
| `MGET` of six | 23 | Holder 10.6, owner 9.5, gateway 2.4 | Its blocks take 5. Each value is copied four times on the owner, to memory that is not cached. |
| A meter's `PREFIX` | 87 | Holder 39, owner 34, gateway 13 | 8 KB cross the kernel three times, for about 25. |
| `GET` of 16 KB; of 1 MB | 53; 1,990 | Over half is the kernel's copying | Two hops and three, against Valkey's one. |
| The first scan behind a million deletions | 15 ms, and then 1 to 4 | | Merges had dropped most of them within seconds. |

One later local trial ran the old program and then the new, on a machine at a load of 130. The new one also had that day's work
on gateways and writes, and noise is about a fifth.

| µs | Cold `GET` | Hot | From a backup | `MGET` | `PREFIX` | `RANGE` of ten meters | A write and five reads |
|---|---|---|---|---|---|---|---|
| Before | 9.7 | 3.9 | 11.7 | 34 | 98 | 2,680 | 29 |
| After | 8.8 | 3.2 | 9.9 | 31 | 76 | 1,420 | 17 |

Reads still return [a second later](one-memory-figure.md#what-it-costs-a-restart-of-all-nodes) after a crash of all nodes. Only a faster replay would
change that.
