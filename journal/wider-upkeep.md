# Catching up, verifying and purging at size

Area: storage. Kind: decision. State: current.

## The problem

At full size a holder has terabytes. Five sources of 40 MiB/s gave a blank backup 43. `verify` read one file at a time, and listed all in one turn of the loop, which took 273 ms at 462,000 files. A purge moved 24 MB/s on a merge node.

Figures are from `benchmarks/upkeep_speed.py` on a quiet machine, old and new alternately, three times each. The old held 800 MB and the new 2,400.

## Several sources

A shard's old files come from one source, and one shard's files filled all the slots. Now a free slot goes to the source with the fewest, among the shards with the fewest copies. Each source also gets an even share of the window, or the slowest would gather it.
Taking four shards at once was the plan, but neighbouring shards may have one source.

Five sources of 21 MB/s gave 70 to 72, and the p99 of 20,000 writes/s did not rise (16.6 ms calm, 14.3 to 16.6 beside the copy). We think that the rest is lost at the end, when only the source with three of the ten shards is left.
The old program got 69 in that run, since its shards were so small that several fitted in the slots. With the same 2,400 MB it got 23, in one local trial on a busy machine. `History.ComesFromAllItsSourcesAtOnce` has shards of 24 files, and demands four times one source.

## Verify

Four files are read at once. Audits take turns, five at a time, and list their files only then. `verify` begins eight shards in a turn of the loop.
In memory, 2,400 MB on eight holders took 0.8 s and 800 MB had taken 0.3, which shows no gain. Real disks, and the length of a turn at two million files, were not measured.

## Purge

A purge's merges kept the pace that spreads ordinary merges out, which on a quiet cluster is at its floor. While one runs, only `merge_bytes_per_second` and the spare disk now bound the node's merges.
The whole command went from 32, 32 and 33 MB/s a merge node to 142, 134 and 138, against a goal of 150. That counts the seconds that its other steps take. Writers' latency beside such a purge was not measured.

That rate was mostly fixed time. In local trials on a busy machine, one each, 570, 1,140 and 1,710 MB a node took 9.0, 9.3 and 9.3 s, which is 63, 123 and 185 MB/s. So the goal is met from about 1,400 MB a node, in memory, and the limit of the merges themselves was not reached.

## Turns of the loop

`benchmarks/many_files.py` runs a [build with a file for each value](patches/a-file-for-each-value.patch). Holders took in only 700 to 1,800 files a second, so **2 million were never reached**. We held the total near 57,000, and varied the shards. A turn that is as long with 256 small shards as with 8 of full size works through all files, and would be 35 times as long at 2 million.

| Longest turn on a holder, in ms of CPU, one run each | 8 shards | 256 shards | 256, after the changes |
|---|---|---|---|
| Small hand-offs | 5 | Under 5 | 8 |
| `verify` | 19 | 6 | 9 |
| Repair of one file | 19 | 12 | Under 5 |
| Purge of one key | 21 | 22 | 5 |
| A backup's restart | 13 | 7 | 6 |
| The same, on a write node | 13 | 14 | 8 |

The machine was busy, and turns of up to 10 ms came in any phase. Two steps plainly grew with all files. Any damage made the loop look at each file for a doubt, and a purge compared its listings there. Workers now do both. A purge still copies each file's id on the loop.

Still open: after a restart, owners send all their manifests at once, and the holder takes them as they come. By the table that may take some hundreds of milliseconds at 2 million files. The merge node had one turn of 51 ms while eight shards were filled, with hundreds of files in each hand-off.

## Thousands of files in a shard

A [later trial](files-die-whole.md#a-trial-by-somebody-else) had 32 shards of 7,000 files, so 224,000 on each holder, and two write nodes. One run, in memory on a busy machine, before the change below.

| | Seconds | Longest turn of a write node, in ms of CPU | Of a holder |
|---|---|---|---|
| Cold start | 3.6 | 31 | 38 |
| Failover | 0.7 | **61** | 19 |
| The write node's return, and a backup that lost its deep files | 31 | **64** | 21 |
| `verify` | 4.2 | Under 5 | 17 |
| Purge of one key | 11.5 | **107** | 47 |

So **the 50 ms are missed** at a ninth of 2 million files. We think that a write node handles many shards' whole manifests in one turn, but did not profile it. Holders had about 5,650 descriptors and peaked at 250 to 360 MiB.

**A restore took time with the square of a run's files.** A holder looked at the whole shard after each new file, which is cheap for the few of a hand-off. But a restore hands over a whole run. Now it looks once in a tick while over 32 new files are still to come.
Two shards of 7,000 files took 29.7, 28.3 and 23.9 s before, and 6.9, 6.8 and 6.4 after (local trials, alternately). What is left is also quadratic: `Puller::StartSome` passes every waiting file when its source has no slot, and `GuideIn` searches the manifest for each missing one.

**The purge that took 38 s** in `many_files.py` has nothing to do with files. With 2,000 keys it took 4 s after a client's `DEL`, and 30 to 35 s after `tercet delete` or `import`. Those commands run a gateway of their own, which ends without saying that its last writes are settled.
Owners then keep the receipts for 30 s, and a purge waits for them, since a receipt may hold a value. We left that.

## A stall that is not explained

Before these changes, the runbook's test of adding nodes once timed out and once stalled for 70 s, on a machine with over five
runnable threads for each core. A new backup lacked 245 bytes of one shard, and no log had a warning. Reading the puller, the
mirror and the publisher showed no path that waits so long. Nor did it recur in over 30 later rounds at 1,024 shards, some on
one core and some with nodes frozen at random for up to 2 s. So we don't know that it is gone. The test keeps the default
number of shards, and not a few, so that it can still show.
