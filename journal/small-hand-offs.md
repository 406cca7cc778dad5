# Small hand-offs

Area: storage. Kind: decision. State: current.

## The problem

With 4,096 shards a hand-off carries about 200 KB. It still costs each of three holders a file, its syncs and a saved manifest, and the workers took several times what they do with 64 shards.

## Method

The [model at a quarter of the size](tops-in-memory.md#the-port), with 512 shards, whose hand-offs are as large as those of 4,096 shards on four write nodes. Each row is one run of about 20 s after as long a warm-up, on a busy machine.
The loops changed between the rows for other reasons, and so did the machine's load, so trust only large differences.

| Nanoseconds a write | Flush threads | Copy threads | Read threads | Merge threads | Sum |
|---|---|---|---|---|---|
| Before | 1,371 | 1,501 | 298 | 222 | 3,392 |
| [Paced hand-offs](hand-off-pace.md), which halved the installs, and tops in memory | 308 | 1,012 | 128 | 128 | 1,576 |
| AVX2 hashes and huge pages | 251 | 860 | 147 | 116 | 1,374 |
| Manifests share a file; the quicker sort | 254 | 768 | 178 | 121 | 1,321 |
| Files borrow descriptors | 214 | 477 | 0 | 96 | 787 |
| 8 shards, one step earlier, for comparison | 255 | 241 | 0 | 196 | 692 |

The fall of the copy threads in the last step is more than the descriptors explain, and is probably the machine's. With many shards a round of hand-offs is longer, so fewer bytes are merged, and the garbage may not have reached its bound.

## Manifests share a file

A saved manifest cost a creation, a sync, a rename and a sync of the folder, as much as the table beside it. The backlog already let many share one file, but only past 32 a second. Now all but four a second stay in it
while changes keep coming. It is written whole each second, so it is drained quickly once it passes 2 MiB. A journal of edits would write less, but needs a new format, and older releases read the backlog as it is.

Our first version took its own last write for a sign that the changes had stopped, and ran five rounds a second. It saved half as many files, which its test caught.

## Files borrow descriptors

Under a limit of 20,000 open files a holder kept 625 open, and had thousands. Each read of another went to a worker and opened it. Half of the limit was set aside for clients, of which a merge node has none.
A larger fixed share would have come out of the reserve for the log and the peers. So the front door lends what clients leave, and takes it back as each arrives.

## A window on the memtable

With so many shards a record has one or two writes, and it passed through the top, the memtable, its arena and its list of extents. Prefetching those and copying were 17 of each 1,000 samples of all roles, on the backups alone.
The top now keeps a pointer to the memtable's next free bytes, and tells the memtable only every few kilobytes, or at a read. That left 8.

## Not built: tables that share a file

A table still costs each holder about 1.5 ms. Syncs are two fifths of that, and creating, renaming and removing a quarter.

| Option, all only reasoned | Why not |
|---|---|
| Hand over in bunches, and share the sync of the folder | That sync is a seventh of the cost, and bunches are what the pacer removes |
| Sync a shared journal, and leave the tables to the kernel | It writes each twice, and still creates and removes them |
| Packs of many shards' tables | It would save about 0.4 µs a write. But a pack lives as long as its last table, so it needs merges of its own, and verification, salvage and the booking of room all count whole files |
