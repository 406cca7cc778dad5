# The read path

Area: speed. Kind: decision. State: current.

## The problem

The goal for point reads and meter scans is twice Kvrocks for each core-second. The first figures were 76,000 hot, 47,000
deep and 121,000 absent `GET`s, and 9,400 scans, from owners.

## Method

`tercet bench` with 150,000 meters of the *state* mix (1.4 GiB), on a local cluster with 64 MiB of cache a node and one
backup copy. Runs were 2 or 3 seconds long, on six cores of a 32-vCPU guest whose load was 25 to 100. The same case varied
by up to a half from run to run, so changes were judged by CPU for each request and by `perf`. These are not figures to
quote.

The first profiles had little arithmetic in them. `BlockCursor::Seek` and `BlockCache::Find` took 18 to 40%, nearly all of
it waiting for memory. The rest was flat: each read made about twenty allocations in eight layers, and with thousands
in flight none was still in the CPU's cache when its next step came.

## Result

Requests for each core-second of all servers, on the same data, one build after the other, at a load of 35.

| Case | Owner, before | After | Backup, before | After |
|---|---|---|---|---|
| Hot `GET` (second run) | 83,000 | 236,000 | 89,000 | 320,000 |
| Deep `GET` | 49,000 | 91,000 | 129,000 | 118,000 |
| Absent `GET` | 145,000 | 285,000 | 222,000 | 417,000 |
| Meter scan | 7,900 | 18,500 | 18,900 | 32,500 |
| Scan across shards | 338 | 387 | | |

In other runs deep `GET`s from backups were 70,000 to 77,000 before and 85,000 to 124,000 after, so that case is undecided.
`DEL` of cold keys went from 36,000 to about 56,000, and `IFNEWER` from 34,000 to 45,000, in separate runs. Short runs of
the peers on tiny data gave Kvrocks 162,000 `GET`s and 7,600 scans. With 4,000 unpipelined connections Valkey took 20,000
writes and Tercet 25,000 to 34,000.

The hot set here is 71 MB and fits the row caches. One that does not fit tends toward the figure for deep keys.

## What was kept

These went in together, so only the row cache on backups has a figure of its own.

| Change | Why |
|---|---|
| A shard's reads of one turn become queries of 32 keys (`ReadBatcher`). | The confirmation, snapshot, retry state and deep query are paid once. Lookups for conditional writes gain too. |
| A row cache, keyed by the top's floor. | An owner asked a merge node for every hot key. |
| The row cache on backups too. | It was first left out, as they cache their own blocks. But a hit in blocks cost 8 µs, about as much as a miss that the page cache served. With rows, hot reads went from 100,000-122,000 to 209,000-234,000. |
| A full block cache takes one data block in eight. | Evicting took 6% of a cold read, and each new block landed in cold memory. |
| A holder that answers other messages is hedged after 100 ms, not 20. | Under load, backups spent 3 to 5 µs for each `GET`, and 17 to 20 for each scan, on queries that the merge node also answered. |
| A small job for `GET`, none for `QUEUED`, shared buffers for small values, and no copy of a deep page or a large reply. | Fewer allocations and copies. |
| Locked slots are in an array, with a list of those that can move. | Walking the map of them was 10% of a write node under `DEL`s. |

The row cache could have been invalidated by each write. That costs every write a probe of a large table, which the write
path can't afford. Keying by the floor costs writes nothing, but each hand-off empties the shard's rows. Only this one was
built.

A batch fails together: while the deep levels are unreachable, a read that the top could answer may fail with one that it
can't. Answering from memory first would probe each top twice, for a gain only during an outage.

## What failed

| Trial | Result |
|---|---|
| Huge pages for the heap (`thp:always`) | We expected much, as the guest pays twice for a TLB miss. Backups went from 116,000 to 117,000 hot reads, and from 74,000 to 77,000 deep. |
| Larger thread caches in jemalloc | 117,000 and 72,000. |
| Prefetching a whole block on a cache hit | The wait moved from `Seek` to the prefetches. The two functions took 40% before and 39% after. |
| Prefetching the next three steps of a block's binary search | `Seek` went from 14.5% to 13.4%, and the read cost the same. |
| Eight scans in a deep message, not 32 | 11,700 and 13,500 scans against 14,000. |
| `oversize_threshold:0`, so that start-up reuses large buffers | 2.3 and 2.6 s against 4.2 and 2.1 s. |

## Other commands

Medians in milliseconds from `benchmarks/commands.py`, with 2 million keys. They include redis-py.

| | In the top | In the deep levels |
|---|---|---|
| `GET` | 0.3 | 0.6 |
| `SET`; `DEL`, `IFNEWER`, `INCR` or `MULTI` of a cold key | 1.0; 0.9 to 1.0 | 1.2; 1.4 to 1.6 |
| `PREFIX` behind 200,000 tombstones | 65, then 49 | 11, then 8 |
| `RANGE` across shards, 10 and 1,000 rows | 2 and 8 | 6 and 17 |
| `SCAN`, 1,000 keys | 2 | 4 |
| `GET` of 16 MiB that compress well | 50 | 80 to 150 |
| Start-up | 2,300 to 3,500 | 1,000 to 1,500 |

Tombstones were the worst gap. Reading the code showed that each page of 4,096 merged all the memtables' remaining ones,
which is quadratic; the second figures follow that fix, though the deep one shows how much is noise.

## Second round: keys side by side

At 25 million keys a deep `GET` cost its holder 7.3 µs, and an absent one 2.0. `BlockCursor::Seek`, `BlockCache::Find` and the
filter took 40% and 67% of that. Prefetching for one key had failed above, as it has nothing else to do meanwhile. A query's
other keys are that something: `KeySearch` takes up to 32 through root, filter, index and data together, and each step of a
binary search prefetches the next and yields. The count of references was a miss of its own, so `BlockCache::Locate` gives
a block's address without taking it.

| µs of CPU on the merge node, 3 s runs at a load of 45 to 90 | Before | After |
|---|---|---|
| Deep `GET` | 7.3 | 4.0 to 5.3 |
| Absent `GET` | 2.0 | 0.6 to 0.9 |

The data was loaded again between the two, and may have had fewer runs after.

On a quiet guest, three runs each beside Kvrocks at 52d04a0, in thousands per core-second:

| | Hot | Deep | Absent | Backups: hot | Deep |
|---|---|---|---|---|---|
| `baseline` | 66-93 | 42-57 | 151-202 | 75-107 | 73-88 |
| 52d04a0 | 107-145 | 95-111 | 214-253 | 123-167 | 105-131 |
| Kvrocks | 49-51 | 45-48 | 86-94 | 47-53 | 41-49 |

The published series, on another guest at 296f54e, has only 77 to 85 for owners' deep keys. Between the two lie a change that
reuses a query's last block, changes to the write path, and an unpipelined write case run just before the reads. They were
not bisected. These reads follow writes, so tops are full and shards have more runs than in the profiles above, which flattered us.

| Other changes | Before | After |
|---|---|---|
| `PREFIX` behind 200,000 tombstones: no rows are made for them once the deep levels have nothing to hide | 43 ms | 25 ms |
| `RANGE` over four meters, per core-second: a top remembers where the deep levels had no key | 394-400 | 426-508 |

We expected the second to halve the cost. It took a third off the holder and nothing off the owner, whose time is the
bookkeeping of 64 shards in four steps. Skipping the survey when there is no `LIMIT` would do more, but the survey is also what
refuses a huge reply before 64 shards build theirs. [Large values](memory.md#large-buffers) were page faults.

Three suspects were innocent. A `SCAN` of 1,000 keys takes the server 0.7 ms, and the rest was redis-py. RESP parsing is 1.4% of
the CPU under small writes. No function of a merge has over 1.1%, but for LZ4 (4%) and the hashes.

## Third round: reads in a surge

Owners' deep keys were at 1.82 times Kvrocks, and reads in a surge had a p99 of 8.2 ms from owners and 6.1 from backups. Five changes went in together
(537c126, 2987ee8). The notes on each one's share were lost, so only their sum is known.

- A read is made beside its confirmation, not after it, and a node crowded with reads asks one member.
- A holder took the cache's lock between prefetches, so they waited for each other.
- A shard's memtable is indexed by its reads, not all in the turn of a commit.
- A woken loop waited up to a tick behind whatever ran on its core. It now asks for a slice of 300 µs.
- With thousands of connections each one's state is cold, so the next is prefetched.

| Medians of three, on two guests where Kvrocks and Valkey ran within 12% | 296f54e | 7cb288d |
|---|---|---|
| Owners' deep keys, thousands per core-second | 84.8 | 116 |
| Owners' hot keys | 134 | 120 |
| Backups' deep keys | 111 | 106 |
| p99 of `GET` in the surge: owners; backups | 8.2; 6.1 ms | 5.6; 4.0 ms |
| No pipelining, thousand writes per core-second | 44 | 44.2 |
| `RANGE` across shards, per core-second | 300 | 190 |

The later series also lets the store settle before each short case, which may be part of the gain on deep keys. The prefetch of connections shows no gain.
Hot keys and scans across shards got worse, and we did not find out why. Reading beside the confirmation also turned a rare race into a sure one: see
[pipeline-order.md](pipeline-order.md).

## What is left

- A deep `GET`'s holder spends about 40% in `pread` and 13% in LZ4 and the checksum. Mapping the files would save much of the
  first, but turns a disk error into a signal.
- Its owner spends 1.5 to 2.5 µs with no function over 5%: about eight allocations, and three copies of the key kept for retries.
- A range still seeks in one run after another, and waits for memory as keys did.
- Tombstones are stepped over one by one, at about 100 ns each, until a merge with the oldest run drops them.
- An unpipelined request is one `recv` and one `sendmsg`, and its profile is mostly the kernel's TCP and wake-ups.
- A reply waits for those before it on its connection, so reads that share one with writes have the writes' latency. In a
  surge of 86,000 writes a second their p99 was 17 to 25 ms, against 2.9 ms on connections of their own, and 4.4 ms from
  backups.
