# Value files that die whole

Area: storage. Kind: decision. State: current.

## The problem

At 30 TB, disk endurance sizes the fleet. Under random overwrites [no placement helps](large-values.md#what-placement-can-and-cant-do). But history is more often appended with a time to live, or kept in a ring,
and then a value need never move. Three things moved them all the same:

1. A hand-off wrote one value file, so values that lived for a day lay among those that lived for sixteen.
2. A shard of real size has 1,100 hand-offs in a turnover, and passed the bound of 1,024 files. The join then took the files with the fewest live bytes, which were the next to die.
3. A merge wrote at most 900 MiB. With 256 shards a table has 740 MB, so each reclaim wrote a byte of table for each byte that it moved. We found this one only when the model ran at the new default.

## The model

`benchmarks/merge_model.cc` runs the real policy on shards that have keys, sizes and deadlines, but no bytes. It has 40 million meters, 600,000 writes a second of which 5% are blocks, and a hand-off every 27 s.
Disk bytes are for each user byte, on three holders and in three logs. The logs' 1.66 is a measured constant, and the floor is 3.22.

| Pattern (arguments) | Before: 1,024 shards; 256 | Now: 1,024 shards; 256 | Space, mean and most | Files in a shard |
|---|---|---|---|---|
| Three lifetimes (`appended=1 lifetimes=3`) | 5.56; 4.53 | 3.57; **3.56** | 1.14, 1.25 | 3,900 |
| One lifetime (`appended=1`) | 4.07; 4.38 | 3.56; 3.55 | 1.15, 1.24 | 1,300 |
| A ring (`ring=1`) | 4.99; 5.96 | 4.02; **4.02** | 1.26, 1.27 | 1,400 |
| Half random, half three lifetimes (`appended=0.5 lifetimes=3`) | 6.20; 7.93 | 4.24; 4.22 | 1.27, 1.27 | 4,500 |
| Random overwrites | 6.12; 7.57 | 6.03; 6.02 | 1.25, 1.27 | 600 |

The targets were 3.6 and 4.0, with space under 1.3. "Before" had eight shards and finer keys, and "now" had five, and all but the last of the [staggered thresholds](even-merges.md#shards-that-come-due-together).
Random overwrites have no deadlines and few files, so their row shows the third change nearly alone. The ring gains from the second and third. Classes were not run alone here; in an earlier model they gave nothing without the higher bound, since they triple the files.

## The rules

**Classes.** A run's large values are sorted by the time that they have left. A class reaches to twice its shortest life and has 256 KiB at least, and the reach doubles until there are four classes at most.
Fixed powers of two would be simpler, but a lifetime near a boundary would then make two files of each hand-off. A merge parts the files that it moves in the same way.

We first took the time from the shard's log, and the real runs met their targets with it. But that time is logged only when something expires. So a cluster with lifetimes of months would have had one class for its first months.
The machine's clock now serves, as a wrong one costs only placement.

**The bound on files** is 8,192, or less where the manifest would pass a third of the mean file, and never under 1,024. Each install logs the whole manifest, at 45 bytes a file. With a flat 8,192, a slow shard with files of 130 KB would log three times what it hands off.
Manifests cost 0.002 on each holder with 256 shards, and 0.03 with 4,096.

**Joins** take neighbours: deadlines within a sixteenth of the time left, or ages within a sixteenth of the oldest. Those that will live longest go first, since a join helps only for as long as its files would have lived.
From seven eighths of the bound, merges that happen anyway do the joining, so the large table is not written for it. No pattern above reaches the bound, but [a trial](#a-trial-by-somebody-else) did.

**Slices** are twelve tables, up to 12 GiB, but beyond 900 MiB only within a sixteenth of the free room. No value file passes 900 MiB.

**Expired entries** are worth a merge at ten times the tables, and not twice. That halved the tables' bytes with one lifetime, from 0.21 to 0.11, and took the mean space from 1.04 to 1.15.

Descriptors are a bounded cache, and did not change. A holder of 8 TB has 130 of 256 shards, and so about 500,000 files with three lifetimes. A cold start with 462,000 took 14 s in an earlier trial. With 1,024 shards it would have four times as many, which was not run.

## On real processes

`large_values.py --patterns lifetimes ring --gigabytes 2.4 --shards 1 --seconds 70 --turnovers 3 --set top_bytes=1MiB --set debt_limit_bytes=1GiB --set hand_off_after=30s`, in memory on a busy machine, one run each.
That has over 1,000 hand-offs in a turnover. The bytes are the holders' counters, with 1.66 added for logs. Every key was read back.

| | Hand-offs | Moved | Tables | Disk bytes | Space, mean and most | Files |
|---|---|---|---|---|---|---|
| Three lifetimes | 1.57 | 0.07 | 0.33 | 3.63 | 1.32, 1.41 | 3,080 |
| A ring | 1.57 | 0.27 | 0.43 | 3.93 | 1.31, 1.38 | 1,650 |

**Space misses 1.3 here.** It counts spares, which may be a tenth, and the outputs of merges under way. Both last for seconds, so they should vanish when a turnover takes hours, but we have not shown that.

## A trial by somebody else

A special build gave each handed-over value a file, joined no tiny files, and always allowed 8,192. Values had 300 bytes and three lifetimes. One run each, in memory on a busy machine, and every key was read back.

| Tried | Result |
|---|---|
| 9,500 files handed to each shard | Joins began above 7,168, and left 4,900 to 5,800 |
| From 0.5.0 to 7,000 files a shard, back before `tercet upgrade`, and forward again | Right. The old program joined them at once |
| Archive, snapshot, both kinds of `verify`, restore and purge at 7,000 | Right, but [the restore was slow](wider-upkeep.md#thousands-of-files-in-a-shard) |
| The usual build, with 24,000 values of 20 KB that live 6 to 25 s, a tenth of whose expiries are changed or removed. Holders had disks of 256 MiB, which status once called full; or the clocks of the merge node and a write node leapt by 400 days | No error and no wrong answer. Deep files fell from up to 162 MiB to 35, for 32 live |

**A wrong clock cost more than placement.** If the merge node's was ahead of every deadline, no file had time left, so none had a neighbour and nothing bounded their number. The distance from the clock now counts in both directions.

The two tests that changed with the design are as strict for the new bounds. Nothing tested the 12 GiB, and now a test does. Slices over 900 MiB have still not run on real processes.

## What we left

| Option | Why not |
|---|---|
| Merge all runs only when 8% is hidden, and not 5% | The ring went from 4.02 to 4.05, and random overwrites from 6.02 to 6.25 |
| Drop an expired file by an edit of the manifest, and write no table | It would save about 0.15 of 3.56, for a new kind of install. Not built |
