# Lists of tags in the files, and a smaller directory

Area: scans. Kind: decision. State: current.

## The problem

A new owner learnt a shard's tags by having a holder read all its keys, and searched the shard whole until then. A tag took
91 bytes of the directory, so the default had room for 1.4 million on each node.

## In the files

From version 5, a table that a holder writes has a sorted, prefix-coded list of its stems (`store/stem_list.h`). The query
that lists a shard is the same as before, and the holder answers it from the lists.

| Question | Choice |
|---|---|
| Where | Inside the table, named by its root. So copies, checks, the archive and restores carry it with no change, and a purge's merge writes it anew. A file of its own, or a place in the manifest, would have touched all of those. |
| Which runs | Only merged ones. In a hand-off nearly every key has its own tag, so by arithmetic a list would add 7 bytes to each write and save no reading. |
| Compression | As for data. Uncompressed, the list made a table of 100-byte values with a tag each 5% larger, which failed a test of freed space. |
| Block size | 16 KiB, across partitions. One block for each partition would be 80 tags for each read. |

Two traps showed in the design, and `StemList.ShowsEveryLiveKeysStemInAnyRangeBesideRunsThatHaveNone` aims at both.
An entry can equal a key that a newer run deletes, so no run may hide another here. And a range can begin among a tag's keys,
after that tag's entry, as it does behind a dead range. So each walk begins at a real key.

## In memory

| Option | Verdict |
|---|---|
| A list for each shard, as planned | It leaves with the shard. But each scan would search all 1,024 twice: by arithmetic over 1 ms, which is most of what a scan costs. |
| **One B-tree with prefix-coded leaves** | Chosen. An entry has its listing's number, so a shard that leaves is out of every search and of the budget at once. A sweep frees the memory once an eighth can go. |
| Only that tree, searched by each write | It would meet the goal of 10 bytes, at over twenty times the cost for a write. |
| **And a 64-bit hash of each tag, while there is room** | Chosen. The other half of a 128-bit hash gives its place, so a mistake needs a match among the few cells that are probed. |

A local trial of the structures alone, with 2.2 million tags, as one of nine owners of 20 million has. The machine was very busy.

| | Before | After |
|---|---|---|
| Bytes for a tag | 91 | 8.3, and 10.8 for its hash |
| Adding a listed tag to the sorted set, ns | 1,296 | 736 |
| A write's look-up, three runs, ns | 49, 51, 53 | 45, 51, 38 |
| The same if its hash is not kept, ns | | 1,175 |

So a write costs what it did, and the goal of 10 bytes holds only without the hashes. They give way when the stems need the
room, and then writes to those shards pay the search. With 128 MiB that begins at about 6 million tags on one owner.
The directory was not profiled under the rollout mix.

A set of hashes can't grow, since the halves that gave the places are gone. A full one is replaced by an empty one of twice
the size, and writes fill it again.

## Trials

**The directory does not slow a preload.** Four million meters of one key were preloaded into three clusters side by side.

| | Time, s | CPU of the write nodes, s |
|---|---|---|
| Before, with the directory open | 114 | 58.8 |
| After, with it open | 117 | 57.3 |
| After, with no scan, and so no directory | 116 | 53.5 |

So a new tag costs about 1 us more while scans are asking. The time is the benchmark's: each of its threads keeps 256 meters in flight,
which is only 256 keys here, and these runs had two threads.

**No tag was missed.** Random `RANGE`s over up to 200,000 keys were compared with a model. The keys had tags, no tags, or odd braces, and some were
deleted or expired. The trial covered a roll from 0.5.0, the upgrade, kills of each owner, a purge, a new owner with a cache of 1 MiB, a
new merge node, and a restore. Forty random tags showed in 61 files, and in none once they were deleted and purged.
