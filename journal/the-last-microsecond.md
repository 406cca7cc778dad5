# The last microsecond of a write

Area: speed. Kind: decision. State: current.

## The problem

A write of the rollout mix [costs 4.9 to 5.2 µs](figures-with-long-holds.md), and twice Valkey needs about 4.1. We looked
for that microsecond, and **found about 0.1 of it.** The rest is in no one place.

Of the two changes below, only the second is in the program. The first is [a patch](patches/skimming-lz4.patch): an LZ4 encoder
of our own, whose mistakes would damage every copy in silence, is too dear for 1% on values like the generator's. The figures
here include it.

## Where the time goes

These are nanoseconds a write, by whole call stacks, before the changes. It is one local trial of 10 s on a busy machine:
a plain build, 650,000 writes a second, 256 shards and a real disk. Its total happens to equal the package's on an idle one.

| Work | Write nodes | Gateway | Backups | Merge node | All | What sets it |
|---|---|---|---|---|---|---|
| Parsing, routing and staging | 479 | 201 | 19 | | 698 | Two passes over each command, and three copies |
| Sockets | 220 | 316 | 68 | 42 | 646 | The bytes, and a receive for each client and round |
| Sleeping and waking | 138 | 268 | 65 | 32 | 503 | The gateway wakes a client with nearly each send |
| Memtables | 121 | | 270 | | 391 | Four cold lines for each write, on three nodes |
| Hand-offs and merges | 196 | | 95 | 99 | 390 | A sort, LZ4 and three copies of each file |
| The log | 246 | | 119 | | 366 | Three copies, with their checksums and syncs |
| Reads of keys | 145 | | 75 | 114 | 335 | 4 for each 100 writes, and lookups |
| LZ4 of the log | 245 | | 89 | | 334 | A probe for each byte that does not repeat |
| Scans, and the directory of tags | 154 | 1 | 91 | 42 | 289 | About 120 µs a scan |
| Replies and receipts | 120 | 94 | 11 | | 225 | |
| Records and commits | 145 | | 35 | | 181 | |
| Late messages and `DEL` | 175 | | | | 175 | About 3 µs each, mostly in seeking the key |
| The rest | 141 | 70 | 105 | 52 | 369 | |
| All | 2,526 | 950 | 1,042 | 383 | 4,901 | |

The kernel has 1,570 of it. Of the user code, 420 ns are stalls at prefetches, 200 at wide loads, and 76 at atomic
operations. To reach 4.1 µs, every row would have to lose a sixth.

## What we changed

| Change | By itself, in four local pairs | Its price |
|---|---|---|
| **The log's batches are skimmed.** After 16 bytes with no match, our own LZ4 encoder strides. | 52, 62, 61 and 70 ns | 0.9% more bytes of log on the mix, and about 3% at most |
| **Nothing is read whole just after it was set in parts:** frames' headers, the read mode, an awaited reply, a state's head. Such a load waits for every earlier store, and those miss the cache. | 90, 54 and 54 ns in three of those pairs | None |

Those are differences of the functions' own samples. Formats are unchanged: any release expands a skimmed block.

Skimming gains only where long stretches don't repeat, as in the generator's values, and in encrypted ones. So
`Compressor` packs one batch in 64 both ways, and skims the others only while that has lost under a thirty-second.
These are batches of 20 entries, timed alone.

| Values | The library: ns an entry; bytes | Skimmed | Chosen |
|---|---|---|---|
| The generator's | 191; 113.1 | 125; 114.1 | Skimming |
| Random bytes | 215; 195.9 | 44; 200.9 | Skimming, and neither is worth packing |
| JSON | 328; 93.1 | 289; 96.5 | The library, narrowly |
| Prose | 555; 153.6 | 262; 175.5 | The library |
| Binary readings | 428; 175.6 | 66; 203.0 | The library |

**So users with text or JSON get none of that gain,** and pay about 1% of LZ4's time for the trials. Tables and large
values keep the library, since their bytes last.

## Figures

Builds with the package's profile and link-time optimization ran side by side, on a machine with 32 AMD EPYC vCPUs and
nothing else. Each cluster took 650,000 writes a second for 16 s, after 12 s of warming, with its data in memory. Every
answer was checked, and one meter in fifty read back. The two slow each other, so these are no figures for one cluster,
which was not timed again. Nor were the two run in turns, where runs differ by far more than the gain.

| µs a write | Run 1 | Run 2 | Run 3 | Run 4 | Run 5 | Run 6 |
|---|---|---|---|---|---|---|
| All roles, before (3a5cd3eb) | 8.91 | 6.06 | 7.01 | 7.68 | 6.31 | 6.26 |
| After (c140fbbc) | 8.87 | 5.98 | 6.87 | 7.50 | 6.20 | 6.21 |
| Write nodes, before | 4.12 | 2.77 | 3.25 | 3.56 | 2.91 | 2.85 |
| After | 4.14 | 2.70 | 3.14 | 3.45 | 2.79 | 2.80 |
| Write p99 in ms, before; after | 28; 29 | 21; 21 | 26; 24 | 27; 26 | 22; 22 | 22; 22 |

**That is 0.5 to 2.3% of a write, so twice Valkey is still missed.**

An earlier benchmark on such a machine had three clusters side by side, for 20 s and with plain builds. That was too
much for it: a write cost 8 µs, and the p99s were 67 to over 700 ms. So only the differences within a run mean
anything. The gateways differed by up to a third within a run, probably by how many threads each had packed.

| Write nodes; backups, µs a write | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 4.34; 2.20 | 3.81; 1.68 | 3.80; 1.60 |
| Both changes | 4.12; 2.21 | 3.71; 1.64 | 3.64; 1.61 |
| Those, and huge pages everywhere | 4.08; 2.10 | 3.64; 1.58 | 3.48; 1.56 |

| In three other runs | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Both changes | 3.80; 1.63 | 3.82; 1.75 | 3.59; 1.55 |
| Those, and keys that wait | 3.89; 1.65 | 3.75; 1.67 | 3.60; 1.54 |
| Those, and copies past the caches too | 3.81; 1.65 | 3.75; 1.61 | 3.66; 1.53 |

## What failed

| Idea | Alone | In the cluster |
|---|---|---|
| Copy large batches to the memtable with non-temporal stores | 30 ns an entry against 50 | The stalls moved from the prefetch to the stores: -8, +8 and +34 ns in local pairs |
| Keys wait in a row that reads scan, and enter the table a thousand at a time, so that each page is found once | 11 ns against 20 | 201 ns against 228, and more prefetching took that back |
| Huge pages everywhere | | 1 to 4% on write nodes and 3 to 5% on backups, [as before](page-faults.md), where they caused failovers |
| An encoder with no branches on lengths, and 64 bytes at a step | No faster, and slower on JSON | |

[One patch](patches/keys-wait-for-the-table.patch) has the first two. Our wrong guess was that a benchmark of the memtable
alone would tell. It keeps its page tables in the cache, and a node does not.

These were reasoned from the profile, and not built.

| Idea | At most | Why not |
|---|---|---|
| Keep the log's last chunks, and not a copy of them | 35 ns | More buffers would be colder, and it changes a defence |
| A second, short way through an owner for runs of plain writes | 80 ns | It repeats the rules on rights, epochs and fences |
| Scans pass over overwritten entries by their hashes | 40 ns | Two keys with one hash would hide each other |
| Backups keep no table, and scan hashes at each read | None | A shard's reads come every 160 writes, and would cost as much |

## Reads

Local profiles of `five-reads`, cold `GET` and `MGET` were as flat: no function of ours had over 7%. The second change
applies to each read too. It was not timed there, where its stalls were about 2.5% of `five-reads`.

With cold reads, the backups spent nearly as much as the merge node, in searching tables. Owners ask them as holders. So
[the earlier guess](figures-with-long-holds.md#the-targets) that merging had not ended is probably wrong.

## Tried by a model that did not write it

The copies that go field by field were read against those that they replace, and give the same bytes and modes. `tercet bench` then checked every answer in six mixtures: a gateway of 0.5.0 or of this release, in front of old nodes, new ones or half of each, and after `tercet upgrade`. Each ran with local reads, and with reads among the writes. None gave an error or a wrong answer. The far beat was off, since the links were short.
