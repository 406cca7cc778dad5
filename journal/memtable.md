# The memtable: hashed and sorted at flush, or ordered

Area: storage. Kind: decision. State: current.

Every write is applied on the owner and on each backup, so the memtable's cost counts three times against a budget of
about 3 microseconds a write. Scans of one meter are frequent beside the writes, which speaks for an ordered structure.

## Options

- **Hashed** (kept). Batches are copied whole. A hash index by key, and a list for each `{tag}`, are built as reads need
  them. A worker sorts at flush, on 128-bit integers made of the key bytes that vary.
- **Ordered.** `absl::btree_set` over the same arena, with each key's first 16 bytes inside the tree's nodes. It is
  `patches/ordered-memtable.patch`, against commit 9a33f8a. It passes the top's tests except one, which asserts that scans
  share a sort. Its scans copy their whole range, which it would have had to stop doing had it won.
- **Hashed, never indexed until read.** The first with `kMostUnindexedBytes` at 64 MiB.

## Measurements

`ninja memtable_bench` (`benchmarks/memtable.cc`), built with `-O2` and jemalloc: 32 memtables of 12 MiB, batches of 8,
random keys out of 50 million, 2 GiB a run. The figure is CPU nanoseconds a write, including the sort and making the keys,
but not writing a table. Median and range of 5 alternating runs on a 32-core AMD EPYC machine that was also compiling.
Small values are 30-300 B; mixed ones are 90% small and the rest 1-64 KB.

| Values | Reads, 1 per 100 writes | Hashed | Ordered | Never indexed until read |
|---|---|---|---|---|
| small | none | 215 (209-223) | 709 (650-768) | 155 (149-173) |
| small | point | 224 (222-230) | 679 (632-741) | 231 (223-238) |
| small | meter scans | 282 (264-291) | 672 (622-708) | 276 (275-288) |
| mixed | none | 710 (691-728) | 700 (687-754) | 646 (627-672) |
| mixed | point | 671 (649-712) | 750 (682-841) | 705 (665-725) |
| mixed | meter scans | 701 (678-745) | 749 (683-791) | 712 (707-727) |
| 16 KB | none | 2,257 (2,233-2,531) | 2,586 (2,339-2,777) | 2,230 (2,171-2,321) |
| 16 KB | point | 2,195 (2,120-2,379) | 2,574 (2,216-2,660) | 2,303 (2,157-2,367) |
| 16 KB | meter scans | 2,205 (2,170-2,369) | 2,438 (2,249-2,680) | 2,367 (2,125-2,432) |
| small | none: the part on the event loop | 133 | 677 | 69 |
| small | first point read of a full memtable | 0.8 ms | under 0.01 ms | 3.9 ms |

## Choice

Hashed. With small values it costs a third as much, or 42% with scans, and a fifth as much on the event loop. Over three
copies the B-tree would take an extra 1.2 to 1.5 microseconds, nearly half of the budget. With larger values the ranges
overlap.

Never indexing saves another 60 ns on a node that nobody reads, but the first read of each shard then stalls the loop for
3.9 ms, and a node has dozens of shards. So at most 4 MiB stays unindexed.

## Wrong guesses

- Linking keys into their tag's list when a scan arrives looked free. It read each new key, and its list's head, from cold
  memory: 322 ns a write with scans. Hashing the tag at insertion, and letting tags with one hash share a list, gave 265
  (single runs).
- Prefetching ahead of the parse at flush gained about 7 ns, which is within the noise. It was taken out.

Not measured: a skip list, and keys that arrive in order or are mostly overwritten, which would favour the B-tree.
