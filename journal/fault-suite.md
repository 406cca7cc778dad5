# Faults on real processes

Area: testing. Kind: decision. State: current.

## The problem

The simulator replaces `src/posix` and etcd, so it says nothing of them. `tercet bench` checks its answers, but it records
no history, and it is not built to have several clients contend for a key.

## Choices

**One client for both.** The simulator's client already ran on `Runtime`. It moved to `src/tools/probe`, behind a `Stage` that
supplies the clock, the names of nodes and the history. Four seeds printed the same output before and after the move.
Only the pacing is separate: the simulator wants bursts on a shared beat, and the probe a rate that bounds its file.

**Canaries apart from the recorded load.** Replies on a connection come in order, so one stuck shard would make its
neighbours look stuck too. Each canary has connections of its own. This was reasoned, not measured.

**A namespace for each cluster, kept by a process.** Commands enter it with `nsenter`. Calling `unshare` in the test
process was not tried: a process with threads can't enter a new user namespace, and pytest-xdist's workers have threads.
The kernel sends loopback clients' packets from 127.0.0.1, which is also the first write node, so the namespace's routes
give clients another source address.

**Jumps of the wall clock.** With libfaketime 0.9.10 preloaded, even `tercet --version` hung, after a warning of
recursive calls to `clock_gettime`. The likely cause is jemalloc, which reads the clock while it starts. A preloaded
`clock_gettime` of a dozen lines, which allocates nothing, works.

## Wrong guesses

The first run had 96 tests and four failures, none of them the product's. One was libfaketime.

- Two tests capped merges at 256 KiB/s and waited for a backlog that never came. A light load of small values stays under
  that cap, and large values go to value files, which most merges don't rewrite. Both tests now keep 16 KB values in tables.
- One expected status to name a node when two of a shard's disks had been wiped. No node can help then, and status
  rightly says that the members have lost their disks.
