# The top levels

Area: storage. Kind: reference. State: as of 016d6a7b.

A shard's top is its memtables, its L0 runs and the L1 run on offer. Together they hold the net effect of the log's
records above the floor, which is as far as the deep levels reach. The top is only a cache of the log: nothing in it is
synced, and the log can always make it again. The owner and each backup keep one. The code is in `src/top`.

## From a write to a hand-off

| Step | When | What happens |
|---|---|---|
| Apply | A record commits | Its batch is copied into the shard's memtable. |
| Freeze | A memtable reaches 32 MiB, about 250,000 keys or a quarter of `memtable_bytes` | The shard begins another. The old one stays in memory. |
| Offer | It is the shard's turn | A worker on the owner sorts the memtables and writes them as one compressed run, of at most 500,000 keys or 256 MiB. |
| Forget | The deep levels cover more of the log | Memtables and runs below the new floor are dropped. A backup copies what is left of a partly covered memtable into a new one. |

So with enough memory an owner sorts and writes each write once, and a backup does neither.

### Whose turn it is

One pacer on each write node makes the hand-offs a steady stream (`hand_off_pacer.cc`). A top weighs as much as its writes, its memory or its log, whichever is most.

| When | Which top goes |
|---|---|
| The tops that have no offer weigh more than `top_bytes` | The heaviest |
| A shard's oldest write is nine tenths of `hand_off_after` old | The oldest. Each turn lasts as long as its share of the node's bytes, and more than 64 tops start early, so that their turns are even and none is late. |

### When memory is short

A node then **flushes**: a worker sorts a memtable and writes it as an uncompressed L0 run, which the owner later merges into its offer.
Flushes begin when less than a quarter of `memtable_bytes`, or 128 MiB, is left. The largest top goes first, unless its hand-off seems near.
A shard also flushes past 16 frozen memtables. A write node whose debt passes three times `top_bytes` flushes more and more, so that a restart has little to replay.

Most of a top's files never reach the disk. The node writes one back, 1 MiB at a time, only when the kernel would soon do it in a
burst that stalls the log: 2 s before `vm.dirty_expire_centisecs`, or from an age of 8 s if the machine or its control group has half the dirty
pages that start background writing. So more memory and a longer expiry save disk writes. A new file is written over one that
has just been dropped, if there is one of about its size.

Runs are merged among themselves only when hand-offs fall behind: past 12 runs on an owner and 20 on a backup. These
merges take four or more adjacent runs of like size, keep every tombstone, and leave out a run that straddles the floor.
Every merge rewrites value files that are under 256 KiB or more than half dead.

`memtable_bytes` also counts indexes, and dropped memtables that reads still hold. While they are over it, the node applies no more writes. A flush or merge that fails, as on a full disk, keeps its input and is
tried again every 200 ms. An owner with no room for it offers its oldest run as it is. An offer for which the holders have no room is
[made again](deep.md#room-on-the-disk) with later deletions.

## Reads

A read pins the top at one log position. It keeps the memtable entries and runs that it needs, so later writes, merges
and hand-offs do not change its answer.

| Read | In a memtable |
|---|---|
| Keys | A hash index. Writes enter it by their hashes alone, and a read that meets two keys with one hash separates them. |
| A range inside one `{tag}` | A list of the tag's keys, if the memtable has at most 512 of them. |
| Any other range | A sorted view that a worker builds once and later scans share, plus a filter over the few writes since. |

Each run keeps one filter of its keys and tags in memory, so a read passes most runs by with one cache miss. Runs are searched on the event loop if their blocks are in memory, and otherwise on a worker. The deep levels are asked
only for keys that the top does not decide, or for the range a [step](scans.md#steps) at a time, and never while the floor is 0.

The **row cache** keeps what the deep levels said of keys, absent ones too, if key and value are within 4 KiB. A read that needs no value leaves a row without one. Such a row
is the key's state at the floor, and any later write is found in the top first, so the cache needs no invalidation. A
shard's rows lapse whenever its floor moves. The tops take 3/4 of `cache_bytes` on a write node, and half on a backup. Of that, rows get
3/4, the runs' filters an eighth, and recent versions an eighth.

A top also remembers the last 16 ranges across tags in which the deep levels had no key, until its floor moves. A scan across
shards that needs a survey then asks most shards' deep levels once, and not twice.

A scan that steps over 256 or more tombstones in a row notes that stretch as *dead*, and later scans leave it out. So the first scan behind
many deletions pays for them, and the next ones do not. It is noted after every step, so a scan that runs out of time, after 4 times
`request_timeout`, has not worked in vain. Scans that meet one long run at the same time take each step once between them.
A shard keeps 256 dead ranges that took several steps, and eight shorter ones. A write that lands in one shortens it.

## Deciding `IFNEWER` without reading

Meter time mostly rises, so an upper bound on a key's version usually settles `IFNEWER` and `DELIFNEWER`, with an exact reply. The owner
tries these in order:

| Step | Settles |
|---|---|
| The node's table of **recent versions**, with the ceiling of what the top began from | Nearly every message that is not late, in one cache line. The table keeps the highest versions by key, so meters' clocks may differ by seconds. |
| The memtables | A key that was just written |
| The **ceilings** of the top's runs and of the manifest | A message above all of them |
| The top's runs, if their blocks are in memory, and the row cache | A key that is there |
| A lookup on a holder | The rest. It leaves out the oldest runs, as far as their ceilings are below the message. |

A run's ceiling is its highest version, deleted keys included. Meters whose clocks are far ahead of the rest are listed apart with their own
highest, so they spoil nothing for the others. There is room for one meter in 16 of a run, at least 16 and at most 1,024. Past that, or if versions are not
times (a counter for each key, say), most messages need a lookup. So do those of a shard that still has a run from release 0.1.0, which has no ceiling until it is merged.

A new owner has no bound until it has replayed the log. So it borrows one from a backup, with the highest version of each of the shard's 16,384 latest meters. Messages above it need no lookup.

## Counters

| Counter | Meaning |
|---|---|
| `top.flushed_bytes`, `top.merged_bytes` | Bytes written by flushes, and table bytes written by merges. |
| `top.peeked_in_runs` | Conditional writes that no bound and no memtable settled. |
| `top.merged_for_offer` | Merges that built an offer. |
| `top.merged_tier` | Extra merges. If this rises, hand-offs are behind. |
| `top.offered_unmerged`, `top.offer_shrunk` | Offers made for lack of room here, and made again for lack of room on the holders. |
| `top.merge_abandoned` | Merges whose input was forgotten first. |
| `top.flush_failed`, `top.merge_failed` | Failures. The log names the cause of the first in a row. |

## After a restart

A node whose runs exceed a quarter of `memtable_bytes` lists them in `node/tops`, at most every 2 s. After a restart each top goes on from
its listed runs, and replays only the log behind them, which is about one memtable. It keeps them for ten minutes, for shards that come back
to it. When the whole cluster restarts, each shard goes back to its old owner and members, however late they are.

| What is found | What happens |
|---|---|
| A run's file is missing or short, as after a power cut | The older runs are used, and the rest is replayed |
| A file fails a checksum when it is read | The top is made again from the log |
| A [salvage](log.md#salvage) has changed the log that the runs came from | They are dropped |

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### The top

A read pins the top at one log position, so later writes and hand-offs don't change its answer. The **row cache** keeps
what the deep levels said of keys. Any later write is found in the top first, so cached rows stay right until `covered`
moves. An owner then keeps each row that the hand-off did not write, if it is read again before the next one. A cached
row may have 4 KiB, and up to 36 KiB in a larger cache.

A restart keeps the local runs that it finds whole, and replays the log behind them.
