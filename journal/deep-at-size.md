# The deep levels at real size

Area: storage. Kind: decision. State: current.

## The problem

With 30 TB in 4,096 shards, a shard has 7 GB in about 1,000 value files, and a holder has 500,000 files. The code had only met a few
dozen files for each shard. A holder rebuilt every set of a shard's files after each event, every `Publish` carried the whole manifest, and one
reclaim moved all of a shard's dead files at once, which would be 135 GB in a shard of 250 GB.

## A holder's loop

`holder_bench FOLDER` starts a holder on 500 shards of 1,001 sparse files each, and measures the loop's CPU time between the ticks of a quick timer.
The machine was busy, and the files' metadata was cached. The timer alone keeps the loop about 14% busy. One run each.

| Phase | 0.1.0: longest turn, turns over 5 ms, loop busy | Now |
|---|---|---|
| Start, until every shard can be read | 5.7 s | 5.4 s |
| A new epoch for every shard | 178 ms, 42, 24% | 4.8 ms, 0, 17% |
| Idle | 18 ms, 21, 18% | 1.8 ms, 0, 16% |
| 20 hand-offs a second | 28 ms, 66, 24% | 1.6 ms, 0, 15% |
| A new backup that lacks every file, with each manifest repeated once a second | 22 ms, 15, 87% | 3.7 ms, 0, 32% |

We expected the hand-off to be the cost. The worst was the idle node: every merger planned again each 2 s, looked up each of its files to do so, and those
that had been published together did it in one turn. And a new backup would have spent nearly a whole core, for hours, on working out what it lacked.

| Change | What it removes |
|---|---|
| A run in the newest sound tree is known to be here; plans are made at random times | The idle turns |
| The store counts damage, and trees are checked only when that count moves | Two passes over the shard's files for each event |
| The folder is swept only when a need has ended | The listing and the sets after a hand-off |
| A scrub lists about 1,000 files at a time | One turn a day over all 500,000 |
| Each run's missing files are remembered, and 32 are fetched at a time | The last row |

The first four were measured together, and gave the three middle rows (one earlier run had a turn of 6.7 ms in the new epoch). The last was measured by itself.
The start is nearly all one `open` and `fstat` for each file, and was left alone.

## Manifests as edits

A manifest of 1,000 files takes 40 KB, and about 60 us to encode or decode.

A `Publish` now leaves out the runs that its holder has reported seeing. That matters most for the repeats to a backup that is catching up: 20 MB a second for 500 shards, for
as long as the copy takes. The holder needs no base version, since a run that was listed when it reported, and still is, is in every manifest between.

An install still logs the whole manifest. It is the checkpoint that lets the log be trimmed, and that an epoch's opening carries. As an edit it would need a base
that outlives the trimming, on every member and in every salvage. It would save 120 KB on the three logs for each hand-off, which at this size writes about 40 MB. We did not build it.

## Fewer files

Joining value files writes their bytes once more on every holder. Joining all to 256 MiB would leave 30 files in a shard, and double what a load, or data that dies in the
order of its arrival, writes to the deep levels. That is against the larger aim of writing a value once, and after the changes above a file costs little. So files are joined only when a
shard has over 1,024 under 64 MiB. That bounds a manifest near 40 KB, where a large shard's had reached 9,200 files. The 7 GB shard keeps about as many files as it had.

## Merges in slices

A merge now moves at most 256 MiB of values, or four times its table up to 512 MiB. Each slice writes the table again, so a slice is never smaller than the table.
With 4,096 shards the table is about 50 MB, and a merge needs 300 MiB. ([Slices have since grown](large-values.md#on-real-processes).)

Tables are still written whole, so the bound of 1 GiB fails for a table over 512 MiB: about 5 million keys in a shard, or 2 billion keys in fewer than 512 shards.
We designed a cure and did not build it. The oldest run would be cut by key into slices, each merged with the runs above it while those stay in place, so that reads need no change.
But a hand-off's value file would then be shared among slices, so dead bytes, the sampling of garbage, the checks of an install and its model would all have to work across runs.
More shards avoid the problem.

## Many shards on one holder

With 4,096 shards on one merge node and 50,000 writes/s, shards hand over in waves, and a fifth of the node's samples were in the puller: after every copy it sorted and searched all the waiting
shards, while the few sources were busy anyway. Shards now wait in a line, of which a copy's end tries 16 and a tick all. By that the node went from 0.41 to 0.27 cores, and the backup from 0.78 to 0.62
(one run each, on a busy machine). Ticking only the mirrors and stewards that have something under way, and keeping a running sum of the garbage, came before it and were not measured.
Slowing a message's repeats after the third showed no gain on the merge node (0.29), and the write nodes went from 1.26 to 1.01 cores, in a run that had other changes too.
