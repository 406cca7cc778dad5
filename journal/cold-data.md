# A holder with fifty times more data than memory

Area: storage. Kind: decision. State: current.

## The problem

A cold `GET` should take one disk read, and nothing should grow faster than the data. [Earlier runs](cold-reads.md) had a cache that held every index and filter.

## Method

`benchmarks/cold_data.py --gigabytes 0.4 4 --overwrites 0.3`: 8 shards, a block cache of a fiftieth of the live data, and the files dropped from the page cache ten times a second. That stands in for a cap on memory.
The kernel still had the inodes, so the starts are too quick. These are single runs on a busy machine with a shared disk, so trust the counts and not the times.

| | *state*, 0.53 GB | *state*, 5.4 GB | *history*, 0.42 GB | *history*, 4.3 GB |
|---|---|---|---|---|
| `GET`: disk reads; a second | 1.57; 23,000 | 1.88; 18,000 | 0.45; 39,000 | 0.81; 16,000 |
| Late `IFNEWER`, from one client: the same | 1.98; 7,100 | 2.19; 6,200 | 0.11; 10,900 | 0.25; 12,000 |
| Absent key: disk reads | 0.23 | 0.37 | 0 | 0 |
| Meter scan: KB read; a second | 54; 3,800 | 74; 3,700 | 1,700; 710 | 2,100; 530 |
| Memory beside the cache, MB | 28 | 39 | 51 | 45 |
| Files; descriptors; KB of manifests | 64; 144; 3 | 298; 569; 13 | 28; 99; 1 | 100; 236; 5 |
| Start; status; `tercet verify`, in s | 0.06; 0.01; 4.8 | 0.04; 0.01; 13 | 0.03; 0.01; 0.5 | 0.22; 0.01; 24 |

Memory, descriptors, manifests and the start grew more slowly than the data. The time of one verification went from 1 to 7 s with the neighbours' load, so it shows nothing either way.
In *history*, 46% of the keys have a block, which takes one read, and a second if its table's block is not cached. Those two runs let idle shards merge meanwhile, which adds to their bytes.

## Filters crowd the cache

With small values, indexes and filters are 2% of the tables, and more with garbage and the cache's overhead. So they don't fit, and **a cold `GET` misses its goal**. The oldest run's filters are the largest part, and a key that gets that far is nearly always there.

| On the small holder | Reads for a `GET` | For an absent key |
|---|---|---|
| Read that filter only after the key has proved absent | 1.25, against 1.78 | 0.48, against 0.01 |
| Read it first if the table's last such key was absent, and otherwise not at all (kept) | 1.57, against 1.93 | 0.16 and 0.23, against 0.17 |

The two rows had different data. The first design made every absent key bring in an index and a block too, and those pushed the filters out again.

## A wrong guess

Scans of small values seemed to read 130 KB each, and we blamed this disk's read-ahead of 8 MiB. We advised the kernel that point reads are random, and nothing changed: 67 KB on both sides. The rest had probably been merges of idle shards, which the benchmark now holds off. The advice was taken out.

## A terabyte, by arithmetic

| What | At a terabyte |
|---|---|
| Indexes and filters | 250 MB for *history*, whose tables are 17 GB. For *state* they are 20 GB, which is all the memory |
| Files | 150,000 to 500,000, of which at most 16,384 are open. A start opens each once, which took [5.4 s](deep-at-size.md) with cached inodes |
| The scrub | 23 MB/s |
| Tables written by reclaims | They would have been a seventh of all disk writes, and are [now less](large-values.md#on-real-processes) |
| A scan of a meter's blocks | It is too much work for the loop, so a worker reads most of its 23 values one after another, with the kernel's read-ahead. Not fixed |
| A pause in the writes | An idle shard is reclaimed down to 2% of garbage, which moves nearly all its values. Not changed |
