# One figure for a node's memory

Area: storage. Kind: decision. State: current.

## The problem

[Tops that stay in memory](tops-in-memory.md) save CPU and disk writes, but no deployment had them. The default had
followed the machine, which [guessed who shares it](bugs/V16-memtables-took-up-to-4-gib.md), and was put back to 256 MiB.
The help went on promising 4 GiB. An operator had to know of two settings and a formula of six terms.

## Options

| Option | Outcome |
|---|---|
| Follow the machine again | No. It gets nodes killed wherever the guess is wrong. |
| Grow into any control group's limit | Our first plan. A limit on a slice, or on a container that runs several nodes, is shared, and each node would take all of it. |
| Grow if no neighbour can be seen under the limit | Only reasoned. At a boot the first node of several sees none. |
| **Grow into `--memory`, or into a limit on the node's own group when no other process is in it** | Chosen. A unit with `MemoryMax` and a container that runs only the node are such groups. A shared limit still only lowers the defaults. |
| Lower `top_bytes` until the tops fit | Not tried. It moves the cost to the merge nodes, as more and smaller hand-offs. |

`src/cli/flags/memory_fit.cc` has the division. The earlier fit left three terms out, which are now counted: the directory
of tags, the memtables' spare chunks, and the floor under the limits on requests.

| MiB, for `--memory` | Write node: memtables; cache | Backup: memtables; cache | Merge node: cache |
|---|---|---|---|
| 4 GiB | 1,536; 457 | 2,223; 457 | 1,372 |

Memtables stop at one and a half times `top_bytes` on a write node, and at four times on a backup. More would be filled
only while hand-offs are behind, and would then all have to be replayed after a crash.

## What it gains

All figures here are local trials on a machine at a load of 100 to 160. In one pair of clusters side by side, with two
write nodes, two backups and 256 shards, both took about 200,000 writes a second of the rollout mix. That was less than
was offered, and all that the machine would give.

| µs a write | Write nodes | Backups | All roles | Disk bytes for each user byte |
|---|---|---|---|---|
| `memtable_bytes=256MiB` | 3.87 | 2.17 | 8.35 | 4.05 |
| As `--memory 4GiB` sets it | 3.72 | 1.68 | 7.67 | 3.20 |

That is 8%, where we expected 15. Each write node's tops had only about 300 MiB at that rate, so few of them spilled.

## Does a node keep to it?

Two write nodes and one backup took a surge, then plain writes with the merge node frozen, and then reads while the debt
drained. These are the peaks of resident memory over all three, in MiB.

| `--memory` | Debt reached, GiB | Write node | Backup | Merge node |
|---|---|---|---|---|
| 512 MiB | 1.8 | 253 | 275 | 265 |
| 1 GiB | 2.2 | 439 | 436 | 318 |
| 4 GiB | 5.3 | 2,052 | 2,599 | 1,434 |

The rest is for clients that send or ask for huge values, and for slow peers.

## What it costs: a restart of all nodes

Two clusters took 300,000 writes a second side by side for 20 s before each fault. Each write node then had 410 to 500
MiB of tops in memory, against about 128 with the small memtables.

| Seconds until | Small memtables | `--memory 4GiB` |
|---|---|---|
| An owner is killed: writes | 0.3, 0.3 | 0.4, 0.3 |
| Reads | 0.5, 0.6 | 0.6, 0.5 |
| Scans across shards | 2.3, 2.1 | 2.1, 1.9 |
| All nodes are killed: writes | 3.6, 2.2, 2.7 | 3.7, 2.8, 2.8 |
| Reads | 3.9, 2.8, 3.2 | 5.0, 4.0, 3.9 |
| Scans across shards | 4.2, 3.1, 3.6 | 5.4, 4.3, 4.6 |

A failover takes as long as before, since an heir replays the log whatever the dead owner had flushed. **After a crash of
all nodes, reads come about a second later, so we missed the goal that no restart grows.** It follows from the gain: what
was never written out must be replayed. By proportion, full tops of 1 GiB would cost about 3 s on that machine. A backup
that restarts alone also replays more: it answered reads after 5.2 s against 3.6 with 810 MiB of tops, and after 1.9
against 1.4 with 230. The other backup serves meanwhile.

`memtable_bytes=256MiB` on the write nodes alone gives the owners' old time back. It costs 2% of all CPU by the pair above, and 5%
by [the earlier one](tops-in-memory.md#what-it-gained) at a higher rate. We chose the CPU, which is paid all day.

## The test that failed now and then

`test_nodes_fit_their_budgets_to_the_limit` sends values of 15 MiB to nodes that may use 256 MiB. We blamed the floor under
the limits, which the budgets left no room for. Counting it took 14 MiB off the peak under ordinary load, and the test
still failed. These are the write node's peaks in MiB, at a load of 100 to 160:

| | Peaks |
|---|---|
| Before | 215, 218, 239 |
| With the smaller budgets | 211, 214, 214, 229, **257** |
| And `dirty_decay_ms:0` | 197, 223 |
| Large buffers go back at once, and none is made ready (chosen) | 196, 199, 201, 201, 203, 205 |

Every stage of a write passes one value of any size, whatever its limit. On a quiet machine each value has left before the
next arrives. On a busy one the log, the link, the memtable and a reply each still hold a copy. On top of those came 56 MiB
that a worker [makes ready](page-faults.md) for the next value, and 32 MiB or more of freed buffers. Both are only for speed,
so a node with under 260 MiB for its requests now does without them. That is a figure below about 600 MiB. Such a node's
loop takes the page faults of huge values itself. The test is unchanged.

## Status

A flag in each node's report would say exactly when it flushes, but needs a new message. The controller already knows each
node's `memtable_bytes` and the size of its tops, also from nodes of 0.5.0. It says that tops spill when the second passes
the first, and so says nothing of the first 128 MiB or so.

## Tried as a user

At `--memory 256MiB`, with TLS, a gateway, 256 shards and the archive on, eight clients wrote and read values of 16 MB. The
peaks were 210 MiB on a write node, 186 on a backup and 105 on the merge node. Figures that were too small or too large,
and budgets that did not fit, were each refused with the reason.

Three things were wrong. The upgrade notes put `memory` in place of `memtable_bytes`, which is under `[settings]`, and the
node then said only that there is no such setting. It now says where the line belongs. The generator of units missed a quoted
key and a list of one item, which nodes accept. And status advised more `--memory` where `memtable_bytes` was set.
