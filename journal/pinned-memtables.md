# Backups that outgrew their budgets

Area: storage. Kind: decision. State: current.

The first sections are from the speed work that followed 0.2.0, which was [set aside](patches/after-0.2.0-speed-work.patch). The last tells of its port.

## The problem

In an overloaded run on 80 machines, six of 40 backups grew from 1.8 GB to over 4.1 GB and were killed. Their budgets came to 2.6 GiB. Their metrics died with them, so the cause is inferred from these facts and
then reproduced:

- They grew by about 10 to 30 MB a second for two minutes, with dips. That is about the rate at which a backup takes writes, so it looked as if no memtable was freed.
- Two more grew, to 2,963 and 2,407 MiB, and recovered. Those two alone had repeated thousands of reads (15,877 and 3,115, of 24,057 on all survivors). A backup repeats a read when its line for the disk is full.
- That line held 65,536 queries, in order, with no time limit. Owners' lookups filled it, and were served long after their askers had given up.

A scan of one meter waited in that line too, and meanwhile held every memtable of its shard. A hand-off took those memtables out of the budget, but not out of memory. While
[tops were flushed early](tops-in-memory.md) a scan could hold only a little. Now one scan for each hand-off holds all that was written during the wait.

To reproduce it, `tests/support/held_syncs.c` makes the holders' reads slow, and clients write and scan meters on backups. The budgets come to 33 MiB.

## What each change gains

The load of `test_scans_that_wait_for_slow_disks_while_writes_go_on`, for 15 s. These are single runs, two or three at once on a busy machine.

| Build | Peaks of the two backups, MiB |
|---|---|
| Before | 310, 263 |
| Only: a scan lets go of the top before it waits for the deep levels | 185, 190 |
| Only: a search that has not begun in 500 ms is refused | 212, 210 |
| Only: memtables that reads hold count toward the budget | 268, 244 |
| All three (kept) | 155, 153 |

The first removes the cause. It can't help a scan that needs a second page of the top, a pinned scan across shards, or the rebuilding of a value file.
The third covers every holder of a memtable, present or future, so that the formula does not rest on each being quick. Alone it gains little at this size. Our guess is that the backups stop applying, and the log's own
backlog of 64 MiB fills instead. It is a backstop: the node first flushes more, and then writes wait.

The sorted views that a read holds are still not counted. They take 32 bytes for each key of a held memtable.

## How long to wait in line

The same slow disks, 100,000 writes and 21,000 reads a second for 40 s, the three side by side. The disks can serve only a small part of that.

| Longest wait | Reads answered in time | Slowest answer of a backup |
|---|---|---|
| None, as before | 41,000 | 37 s |
| 1 s | 34,600 | 20 s |
| 500 ms (kept) | 65,800 | 17 s |

The times include the generator's own queue. We first chose 1 s, as it is under `request_timeout`. But the reads themselves come on top of the wait, and a message is answered only when all of its queries are, so
most answers to owners probably still came too late. For the same reason a search now begins only when the next three batches are short of pieces. Before, 1,024 began at once, and each of their rounds queued behind all the others.

The price is that a burst of cold reads longer than half a second is refused in part. An owner asks again until its own time is up, and a backup sends its client to the owner.

## What the rest is

At 150 MiB a heap profile showed 72 MiB alive: 16 of buffers for direct reads, one for each read thread, and 15 of fetched pieces. Without the allocator's thread caches the peak was 105 MiB, and without huge pages 139.
None of that grew between a run of 15 s and one of 40 s, so it stays, and the manual now allows 64 MiB for cold reads.

## Wrong guesses

We first suspected sorts for scans across shards, starved in the background pool. But each surviving backup had pinned only about 500 pieces in the whole run. Values rebuilt from tops came to a few kilobytes, and spare chunks are capped at 64 MiB.

## The port

Holders' lines have had deadlines since 0.3.0, so a scan now waits seconds at most. We ported only the counting, which also replaced a special case for memtables that a hung flush holds.
A scan still keeps the top while it waits for the deep levels. Scans now go in steps and read the top's rows again in each, so they can't let go early. Under slow holders a node therefore
flushes more, and at worst slows its writes. `top.waited_for_pins` counts that.
