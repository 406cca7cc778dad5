# Merges on tight disks

Area: storage. Kind: decision. State: current.

## The problem

In two [fleet runs](fleet-of-0.6.0.md) the merge debt leapt from 6 GiB to about 90 in 100 s, and writers' p50 doubled. The second time the wave filled disks, and began [RM1](bugs/RM1-moves-filled-the-holders-disks.md).
We had blamed thresholds that were alike, and [staggered them](even-merges.md#shards-that-come-due-together). That was a wrong guess, from a model that has no disks and whose merges take no time.

The figure itself tells. A merge that can wait is no debt until it runs, and 21 nodes run merges of about 45 GiB at most. So the plans could not wait, which under load only `Merger::Cramped` brings about.

## The cause

`benchmarks/merge_wave.py` has three merge nodes and six backups of an eighth of the fleet's size, on disks of 2.6 times their live data. It shows the wave every 70 s: in four seconds the fullest disk goes from 1.4 to 2.4 times its live data.
With disks of ten times the data, the same program has no wave. It was a circle:

1. A merge's output counted toward the line of a full disk. So did its inputs, which scans keep for 6 s and the pool of spares for 5 more.
2. Once a node's garbage exceeded any holder's spare room, each shard with a tenth of garbage was due at once, with no pace.
3. Each of those merges took more of the spare room.

All shards then began again with no garbage, so the next wave was as sharp.

## The rules

- **Passing files don't count.** What a holder has beyond its manifests and arriving hand-offs may use the room above the line, which is kept for just that. Merges go by the spare room without those files.
- **A tight disk makes turns come sooner, and no more.** A shard with a tenth of garbage may be merged, but only while the garbage that no merge has claimed exceeds the spare room. The pace rises by degrees, and ends when garbage has four fifths of the room beside the live data. A disk that is really full still makes everything due.
- **One long merge at a time,** while the pace is what holds merges back. A second would halve the speed of the first, and keep two outputs on the disk.
- **A merge that can wait doesn't take the last room above the line** while earlier inputs are about to go.

## Results

Each run has 150 s of 150,000 overwrites a second, on a machine that others kept busy, so the figures are hints. The first ran for 180 s with its preload. Sizes are against one holder's live data. No answer was wrong.

| Disks | Program | Most debt | Most space | Most merged in 15 s | Merged in all | Seconds with a full disk | Fewest of 32 fully copied | Copied | Failed writes |
|---|---|---|---|---|---|---|---|---|---|
| 2.6 | Before | 0.50, 0.69, 0.57 | 2.47, 2.56, 2.46 | 1.20, 1.16, 1.27 | 3.7, 2.5, 3.3 | 16, 19, 15 | 0, 0, 16 | 10.0, 11.6, 5.4 | 1.7, 1.0, 1.9 million |
| 2.6 | All four rules | 0.10, 0.12, 0.11 | 1.69, 1.61, 1.73 | 0.34, 0.29, 0.60 | 1.6, 1.4, 1.9 | 0, 0, 0 | 31, 32, 32 | 0.1, 0, 0.1 | 0, 0, 0 |
| 10 | Before | 0.14 | 1.74 | 0.33 | 1.5 | 0 | 31 | 0.1 | 0 |
| 2.6 | Only RM1's fix | 0.38 | 2.55 | 1.12 | 2.8 | 18 | 0 | 6.0 | 1.0 million |
| 2.6 | That and the first rule | 0.09 | 1.77 | 0.42 | 1.9 | 0 | 31 | 0.1 | 0 |
| 2.6 | That and the second | 0.22 | 2.32 | 1.10 | 2.3 | 11 | 11 | 2.4 | 0.2 million |
| 2.6 | That and the third | 0.47 | 2.37 | 1.43 | 2.9 | 14 | 9 | 3.3 | 1.1 million |
| 2.0 | Before | 0.57 | 1.95 | 0.96 | 3.3 | 43 | 0 | 2.6 | 5.7 million |
| 2.0 | The first three, as first written | 0.17 | 1.94 | 1.28 | 3.4 | 19 | 22 | 0.4 | 1.1 million |
| 2.0 | All four, for 130 s | 0.09 | 1.91 | 0.71 | 3.0 | 5 | 31 | 0.6 | 0 |

So the first rule ends the wave at the manual's size. At first, passing files that did not fit above the line still lowered the spare room that merges go by, and the circle came back on tighter disks.
The second and third rules matter once a disk is tight in earnest: in `MergeTurns`, the debt is 17 shards without the second and under 3 with it, and 2.9 without the third and under 2 with it. The third showed no gain by itself on real processes, where a merge takes only two seconds.

In one more run a backup and one merge node of three were killed, and then all processes. Disks were full for 9 s, every shard was fully copied within 10 s of the merge node's loss and of the restart, and all keys read back right.

## Three faults of measurement

Other seeds of `MergeTurns`, and `TightHolders.DrainInAWave`, showed them.

- **A disk passed for full while its reserve for merges was resized,** since its free space and the reserve's size came from different moments. That stopped writes for 3 s, and made all shards due. Such a measurement now changes no verdict.
- **The room that a holder reported jumped by a fifth** for the same reason, and shares follow it. It now comes from one measurement.
- **The controller kept the peak size of the shards** until they had shrunk by a third. So after a drain, five shards stayed without a second backup beside disks that had room. A fall that lasts a minute now counts.

## What a review tried

A model that had not written this, or RM1's fix, found no fault in them. Each trial on real processes is one run on a busy machine.

| Trial | Before | Now |
|---|---|---|
| Real processes overwrite large values, on backups' disks of about 2.6 times their data. Then one backup of four is removed | Disks are full again and again, at times no shard of 16 is fully copied, and 10,362 requests are refused | No sample shows a full disk, and none is refused. After the removal, 6 shards wait for room |
| Real disks fill until writes are refused, and some keys are deleted, twice | Writes resume after 5 and 18 s | After 3 and 8 s |
| In `TightHolders`, two disks hang in a wave | | Their merges move, and all comes to rest |
| A zone is lost for good | | All shards serve from two copies or more, no disk is full, and the balancer soon rests |
| One shard is nearly four times as large as the others | | Disks are full at times, and at least 16 shards of 32 stay fully copied |

## What it leaves

- None of this has run on a fleet. There a merge should take ten times as long, and its inputs stay no longer.
- On disks of twice the data, merges still come in bursts, at twice the mean.
- Reclaims of large values on a tight disk keep to the pace, but don't take turns.
- A holder gets a shard only up to four fifths of its room, garbage included. So at 2.6 times the live data, a lost backup's shards barely find room under steady overwrites, and status does not say that room is what they lack.
