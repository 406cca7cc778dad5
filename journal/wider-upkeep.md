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

## A stall that is not explained

Before these changes, the runbook's test of adding nodes once timed out and once stalled for 70 s, on a machine with over five
runnable threads for each core. A new backup lacked 245 bytes of one shard, and no log had a warning. Reading the puller, the
mirror and the publisher showed no path that waits so long. Nor did it recur in over 30 later rounds at 1,024 shards, some on
one core and some with nodes frozen at random for up to 2 s. So we don't know that it is gone. The test keeps the default
number of shards, and not a few, so that it can still show.
