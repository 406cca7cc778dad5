# Why slots paused

Area: control. Kind: decision. State: current.

**Problem.** A standby's death, and any planned move, must hold a slot's writes for at most 50 ms. On the disk at 375,000 writes/s
(70% of the peak of seven cores), four trials gave 462 to 761 ms for a killed standby, 172 to 316 ms for a killed owner, and 37 to
195 ms with no fault at all. [docs/failover.md](details/failover.md) has the present figures.

**Method.** A [patch](patches/pause-trace.patch) logs on one clock every turn of a loop over 8 ms, with its CPU time, faults and
context switches, every sync over 10 ms, each step of each epoch change, and each gap that a canary sees. Beside it,
`perf record` of `sched:sched_switch` showed what a loop waited for, and of `block:block_bio_queue` who used the disk.

## The wrong guess

We expected to have to shorten the epoch change, thought to take 15 to 45 ms. With calm loops it takes 11 ms at the median and 23
at the 90th percentile (639 changes): about 3 ms each to seal, open, activate and commit. It is a dozen turns of several loops and
three syncs, so it only multiplies whatever else is slow. All the gain came from those other things.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| One standby took all of a dead owner's shards, and the balancer moved half of them on 100 ms later | Moved shards paused 460 to 950 ms | Two standbys for each owner, and [paced changes](details/control.md#pace) |
| A replay applied 3 MiB in a turn, and up to 32 MiB of kept records at its end | Turns of 30 to 50 ms, all CPU, for 3 s | 64 KiB in a turn, beyond what arrives for the shard |
| A dozen connections each brought 256 KiB of backlog to a turn | The input phase alone took 12 to 30 ms | 32 KiB each |
| The loop slept inside `pthread_cond_signal`: glibc 2.36 waits there for a worker that was woken earlier and has not run | 662 times in 7 s | A semaphore |
| Woken workers took the loop's core | 890 preemptions in 7 s; 28 ms behind read threads | `SCHED_BATCH` and niceness |
| The table of descriptors doubles with a `synchronize_rcu`, just when clients reconnect | `accept4` slept 21 and 24 ms on both survivors | Grown at the start |
| Emptying sparse segments copied 16 MiB into a fresh buffer | Turns of 28 to 104 ms with 12,000 page faults, on whole seconds | 256 KiB for each sync |
| Read-ahead (8 MiB on this disk) read every shard's log to replay a few | 600 MB/s of reads, and syncs of 10 to 22 ms | `POSIX_FADV_WILLNEED` on the records' own pages: about half the bytes |
| Spare segments were removed six at a time, and made again soon after. The disk is mounted with `discard` | Syncs of 20 to 54 ms | More spares, removed slowly |
| An owner's seal overtook its last records, so members fetched them from its disk | Found by reading | The records leave first |
| A scan across shards held writes while it waited for a replay, until the hold expired | Writes of three shards paused 60 to 88 ms, while reads, loops and disk were calm | The hold ends at once |
| A standby read one long frame in a turn, so it fell behind when clients sent a frozen owner's backlog | Pauses of 127 to 189 ms with turns of only 11 ms | Up to 2 MiB in a turn |
| The first scan across shards sorted every memtable at once, on sixteen threads a node | The first trial of every run paused 80 to 141 ms, with read threads on every core | Two threads: 73 ms in one run |

The first five changes went in together, so only their sum was measured: a killed standby fell to 153 and 95 ms in two single
trials in memory. With the sixth, and on the disk, four trials gave 51 to 115 ms.

The 32 KiB cost nothing that we could tell from noise. With 2,000 requests in flight on each connection, in memory, two runs of 6 s
gave 442,000 and 423,000 writes per core-second with the limit, and 371,000 and 496,000 without. Reads of absent keys gave 769,000
and 749,000 against 810,000 and 626,000.

## How to pace a replay

| Option | Outcome |
|---|---|
| Rest between fetches | [Tried earlier](catch-up.md). It slows an idle node too, and leaves the long turns |
| Only smaller fetches | Reasoned: one hot shard's log could grow faster than it is fetched |
| A share of the loop's time | Reasoned: the simulator's turns take no time, so it could not be tested there |
| A slice of each turn, and credit for what arrives meanwhile | Chosen. It is fast on an idle loop, and never loses ground on a busy one |

## What went wrong

- **Shards took turns to replay.** Without read-ahead, and beside a restarted node that read its whole log, eleven shards needed 8 and
  11 s in two trials of ten, against 2 to 5 s. On a disk with few operations a second they might never have caught up. Now three finish
  before the next begin.
- **Asking a backup first for old log,** to spare the write nodes, gave nodes links to peers that they otherwise never need. The
  test of a large fleet caught it, and it was undone.
- **Removing one spare segment a second** still stalled syncs for 50 ms, since five nodes on one disk did so in the same instant.
- **We blamed the first trial's pause on the nodes' first flush.** But it moved when the warm-up did: it came with the probe's first scan.
- **Runs in memory mislead.** There, far more reads went to workers, and the cores were fuller than on the disk.
- **Another program's writes** spoiled one run: each of its files of 294 MB held every sync for 110 ms.

## Writing the top back after all

The trade-off under "What is left" had a middle. Files that die young cost nothing if they are left alone, and only those that last add up to
a burst. So a top's file is now written back once it is 8 s old (9846baa). At 410,000 writes/s the kernel's burst came at about 1.4 GB dirty, and
paused slots for 171 to 196 ms with no fault; with the change it did not come. At 2 million writes/s few files live that long: 4.28 bytes on the disk for each
user byte, with the change and without.

A scan's hold also stopped every write queued behind a held one in its shard. Now it stops only that slot (ba381b4).

## The peak was not the peak

All figures above are at 70% of what `failover.py --peak` found, and that ran the generator at its default depth, where latency bounds a closed loop. On
16 cores it gave 535,000 writes/s, and deep pipelines gave 1,740,000. So those runs were far below 70%. The published table is now at 1,220,000:

| Median and worst of ten, in ms | 410,000/s, on 11 cores of a slower guest (ba381b4) | 1,220,000/s (0b117c2) |
|---|---|---|
| Standby killed | 55, 81 | 94, 190 |
| Standby frozen | 57, 92 | 162, 341 |

We guessed that the survivors' queues had filled. The trace showed no write held for admission. It showed the two backups in turns of 30 to 60 ms, all
CPU, applying records as they read them, while each commit and each step of an epoch change needed their vote.

| Option, with the trace compiled in | Standby killed | Standby cut off |
|---|---|---|
| Two backups | 108, 205 | 191, 193 |
| The same, and a backup [applies a slice in each turn](patches/backup-votes-first.patch) | 96, 99, 119 | 75, 90, 258 |
| Five backups | 72, 105 | 82, 83 |
| The same, with the slices | 98, 106 | 85, 92 |

The slices were not kept. Two backups are at their limit at this rate, so what they put off soon reached its bound, and turns then grew to 200 ms. With
five there was nothing to gain. What remains then is the epoch change itself: five steps of 10 to 25 ms each, between loops that are nearly full. Only a
change with fewer steps, or a log with a thread of its own, would reach 50 ms at this load. That two backups fall behind also means that the closed loop's peak
is the write nodes', and more than this layout can sustain.

## What is left

- Nine processes share seven cores and one disk. Of 38 turns over 15 ms in one run, 31 did not sleep, and most of those waited for a core.
  The other seven slept; the one such sleep that we caught, of 55 ms, was on a lock of the allocator. Niceness may lengthen those.
- The top's files are left to the kernel, which writes 600 to 1,000 MB at once when it starts background writeback. Syncs then take 45
  to 120 ms. The earlier runs rarely met that; the later ones did every 20 s or so, with only 1 GB dirty. We think that 18 loop devices, used
  by other work then, shrank this disk's share of the kernel's threshold. An ordinary machine with less memory would meet it too.
  Writing those files back a megabyte at a time, as deep files are ([patch](patches/write-back-top.patch)), is the likely cure:

  | A write node is added, on the disk | Trials | Worst | Median | Syncs over 30 ms in the run |
  |---|---|---|---|---|
  | Left to the kernel | 10 | 283 ms | 158 ms | 486 in 4.5 minutes |
  | Written back | 4 | 79 ms | 44 ms | 18 in 2 minutes |

  The loop devices were gone by the end of the second run, so this is no fair comparison. A fair one followed on a quiet machine, at
  1 million writes/s for 40 s (one run each):

  | The top's files | Disk bytes for each user byte | p99 | p99.9 |
  |---|---|---|---|
  | Left to the kernel | 3.7 | 16 ms | 24 ms |
  | Written back | 5.8 | 31 ms | 81 ms |

  Nine tenths of those bytes otherwise die unwritten, so it was not adopted in that form. That machine had room for 10 GB of dirty pages and kept
  them for ten minutes. With less room than the tops need, the patch may well win.
- Two survivors at 70% of three nodes' peak have little to spare, and after a freeze clients send them a second's backlog at once.
- Not built: letting writes follow the active record at once, and sending the open record with the seals when the owner stays. Each
  saves one sync of five, about 3 ms, and the second changes the proved protocol.

A first run of merge nodes, stopped after nine trials, gave 60 ms for adding one and 50 ms for removing one.

## Fewer steps when the owner stays

Most changes keep the owner: a standby, a backup or a merge node comes or goes. Such a change held writes for a seal, an open record, a
write to etcd and an active record, one after another.

The owner knows where its own log ends, so the open record can go with the seals. And etcd is not needed for safety at all: the
rules for an etcd that forgets already let any later proposal find an epoch that etcd does not list. Only creation and salvage,
whose proposals need not seal a common party, depend on the compare-and-swap.

In the simulator, with 20 ms for each write and sync of the log, a standby was killed 40 times under a steady stream of writes:

| | Longest wait, mean of 40 | Over calm (57 ms) |
|---|---|---|
| Before | 117 ms | 59 ms |
| The open record goes with the seals | 101 ms | 43 ms |
| And the owner activates the epoch itself | 97 ms | 40 ms |

The simulated etcd answers in a few milliseconds and loops take no time there, so the second change should gain more on busy machines.
It also lets the shard go on if the controller dies in the middle. The gain on real processes has not been measured: the only machine was too busy.

An owner that changes does not activate itself. Clients reach it only through the map, so it would gain little, and it would serve a shard that its own map gives to another.

**Not built:** letting writes follow the active record at once, which would leave one sync over calm. Most writes are conditional, and would have to be
decided against the old epoch's uncommitted batches, while the steward of the files must still wait for the commit.

**The model** found a fork at first, after 371 million states. `epoch.pml` has no witness, so two proposals from an epoch of two members could miss each other, and only
etcd had kept them apart. The code has the witness, and `rollback.pml`, which has it too, finds no error in 130 million states when any owner may activate itself.
With guesses only from epochs of three, `epoch.pml` has no error in 393 million states.
