# Page faults in the event loop

Area: speed. Kind: decision. State: current.

## The problem

With no load and no fault, one `SET` of 16 MiB on a fresh cluster of 0.3.0 could get `-UNCERTAIN` and a failover, and the first reads after a load could get both write nodes
found down. The loop was in page faults for a second. The machine was a guest that reports free blocks of 2 MiB to its host, which takes them back. A fresh huge page is always such a
block, and cost 11 ms a MiB there, against 0.5 for small pages. The heap had asked for huge pages since they [gained 12%](request-path-cost.md).

## What we measured

On a guest of the same kind, whose host was quicker that day:

| First touch | ms for each MiB |
|---|---|
| Huge pages that were freed a moment ago | 0.04 |
| Huge pages that the host had taken back | 0.5 to 3.3 |
| Small pages, for the first 5.7 GiB | 0.4 to 0.9, with a few steps up to 1.9 |
| Small pages after that | 2.6 |

Our first guess was that small pages are immune. They are not: they come from broken blocks, which are never reported, and once those run out they cost what huge pages do. So `thp:never`
alone would have hidden the stall on a machine that has run for a while, and kept it on a fresh one.

We then counted each turn's faults, with small pages. Loading two million keys and reading, scanning and counting them had no turn above 6 MiB or 25 ms of CPU. Only long messages did:

| Most memory faulted in one turn, MiB | Small pages alone | With memory made ready |
|---|---|---|
| `SET` of 16 MiB: owner; standby or backup | 49; 17 | 17; under 6 |
| `MSET` of 60 MiB: owner; standby or backup | 121; 61 | Under 6; under 6 |

Each is one run. At 11 ms a MiB, 49 MiB is more than `suspect_after`. The 17 that are left are one copy, probably because the log's thread took that memory first.

## Options

| Option | Verdict |
|---|---|
| Small pages only | Loses about 6% (below), and keeps the stall where no broken blocks are left. |
| A reserve of touched huge pages, given out through jemalloc's extent hooks | Built later, and [set aside](#huge-pages-ahead-of-the-heap). jemalloc reuses purged ranges before it asks the hook, so the reserve would serve only a heap's first growth. Moving pages in with `mremap` would mend that, at one mapping for every 2 MiB. |
| Leave the joining to `khugepaged` | It needs the range marked for huge pages, which also makes the faults huge. |
| Grow in small pages, and join full blocks afterwards with `MADV_COLLAPSE` | Chosen. It also heals blocks that a purge has split, and never fills a nearly empty block. |
| Let a worker touch what a very long message will be copied to | Chosen, beside it. |

Joining a block holds the process's memory map while it copies: 1.4 to 10 ms into a cold huge page. If the thread first touches and frees a huge page, the kernel gives it that one, and the
copy takes 1.2 to 2.3 ms (two of 16 took 4). The thread rests four times as long after each. Kernels before 6.1 lack the call, and keep small pages.

The worker's memory is freed on the loop, just before the read that completes the message. If the worker freed it, the next long message's worker would take the same pages. A link between nodes
asks for one copy and a client's connection for three: a standby that readied three would have spent, at the worst price, half of `request_timeout` on memory that it never uses.

## What it costs

`benchmarks/compare.py --scale 0.2 --stores tercet --cases rollout --seconds 16 --runs 1 --no-read-back`, in turns, on an idle guest with 32 vCPUs that keeps its memory:

| | Thousand writes per core-second | Median | Write p99, ms | Largest process, MiB |
|---|---|---|---|---|
| Huge pages at the fault, as before | 173, 193, 163, 178 | 175 | 30, 28, 33, 60 | 428 to 446 |
| Small pages | 159, 171, 170, 161 | 165 | 32, 31, 55, 34 | 417 to 425 |
| Joined afterwards | 180, 188, 154, 173 | 176 | 29, 61, 34, 58 | 415 to 422 |

The ranges overlap, so this shows only that joining is no clear loss. In the run that gave 154, the vCPUs waited 32 s for the host, and at most 6 s in any other.

The failover itself did not recur on that day's host, with either program. The first `SET` of 16 MiB took 0.46 to 0.57 s on 0.3.0 and 0.32 to 0.37 s afterwards, in six runs each on a busy
machine, not in turns. So the tests count faults and look at the mappings, and time nothing.

## Nodes do without the joiner

The call that starts the thread in nodes was at first left out by mistake. When it was added and timed alone, it gained nothing: 180, 170 and 176 thousand writes per core-second, against 178, 175 and 175.
Once [tops stayed in memory](tops-in-memory.md) it did harm, since each gigabyte that a top grows is touched twice and copied. With 10 million keys, in turns on an idle machine:

| Write nodes, merge nodes, backups | With the thread | Without |
|---|---|---|
| 4, 2, 4 | 141, 190, 192; write p99 90, 27, 27 ms | 213, 208, 203; p99 26, 26, 27 ms |
| 3, 1, 2, whose tops have stopped growing | 236, 233, 231 | 242, 231, 234 |

So it was taken out of nodes again. Gateways and the load generator keep it, and it has not been timed alone there.

## Huge pages ahead of the heap

With tops in memory, `thp:always` saved [6 to 14%](read-costs.md) of the CPU. We wanted that with no huge fault on a loop, and for the whole heap, so that no index or cache needs an allocator of its own.

We had overlooked that jemalloc tells of reused ranges too, if its hook claims to have *decommitted* them. So `HeapPages` knows which small pages are in use. jemalloc prefers low addresses, so the lowest empty blocks are the next.
A thread moves such a block aside with `mremap`, touches it there as a huge page, and moves it back if it is still empty. The loop only keeps count, and gets small pages if it comes first.
A block that returns to its own address merges with its neighbours, so a node of 1.5 GB had 61 mappings. This replaced the stock of touched chunks. Joining remains for blocks that the loop reached first, and for tables that are touched bit by bit.

| What went wrong on the way | Cause | Cure |
|---|---|---|
| The load generator hung at its start | With any hooks set, jemalloc's usual hook for merging sets up the thread's cache, under a lock that this needs | A hook of our own |
| A merge node's CPU rose by 60% | Probably one ready block evicted another, and joined blocks were split again at once | Gaps that were in use go first, and a block rests for 10 s after a release |
| Only a quarter of the heap stayed huge | jemalloc purges 60 MiB of scattered pages in a second, and unneeded ready blocks had taken the room for those gaps | Ready blocks get half of the room at most |

Two clusters of 3, 1 and 2 nodes ran the rollout mix side by side on a **busy** machine, at 330,000 writes a second with `top_bytes=512MiB`. This is one pair.

| | µs a write: write nodes; backups; merge node | Thousand writes per core-second | Huge share of those heaps | Faults on a write node's loop |
|---|---|---|---|---|
| Before | 5.39; 2.29; 1.27 | 110 | None | 130,000 |
| After | 5.11; 2.27; 1.26 | 114 | 95%; 66%; 90% | 30,000 |

Two more pairs, in a closed loop, went from 166 and 151 thousand to 174 and 159. An idle node stayed at 16 to 20 MiB, and the peaks of `test_memory.py` stayed within their spread.
The backup's share is low because the first load outran the thread. Joins then raised it only slowly, probably because gaps had taken their room.

**Growth can cost more than before.** That day's host had taken most free blocks back, and a huge page cost up to 8 ms of the thread's CPU, while small pages still came from broken blocks.
In a pair that was all growth, to 2 GB in 17 s, backups took 4.0 µs a write against 1.6. In two more such pairs the loops gained 5 to 25%, but all roles went from about 5.0 µs to 5.5 and 6.3.
That is paid once for each gigabyte, and small pages cost as much once the broken blocks run out.

**It was taken out again,** and is [a patch](patches/huge-pages-ahead.patch). On an idle machine, in turns, the rollout mix on 3, 1 and 2 nodes made 225, 252, 233 and 219 thousand writes per core-second without it, and 222, 237, 242 and 240 with it.
That fits the 3 to 5% of the busy pairs, but does not show it. It is too little for hooks that had already deadlocked once, dearer growth, and a looser test of the promise that no loop takes a huge fault. Runs of minutes might decide otherwise.

## What is left

Growth that no long message announces, such as a hash table that doubles, is still faulted in by the loop, in small pages. The largest seen was under 6 MiB.
