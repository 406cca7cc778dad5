# The checker of commits

Area: testing. Kind: decision. State: current.

**Problem.** Seeds were judged by what clients saw. A removed fence shows there only if the right fault follows it, so most removals passed every seed
([R75](bugs/R75-faults-that-only-scripts-catch.md), [fences.md](fences.md)). An owner that committed on one copy failed 1 seed in 60.

## Design

`Sequencer::CommitOldest` passes each record to `Runtime::OnCommit`, which does nothing in production. The simulated disks pass on each write that a sync has made durable.
`tests/whole/harness/commit_checker.cc` parses those bytes with the log's own scanner, and so learns which machine has which record, and each epoch's opening.
It trusts no node: an acknowledgement, a count of copies or a `held` position is the very thing that a broken fence gets wrong. Its rules are in [invariants.md](../docs/invariants.md#the-checker-of-commits).

## Seeing it fail

A model that did not write it put the removals into [one build](patches/removed-fences.patch), each switched by `FENCE`. In that build the checker and the new assertions can tell of a breach and go on,
so one run shows what each judge finds. Each row is seeds 1 to 60, for 8 s of faults unless it says otherwise. "Old judges" are the history checker, the demands for progress, and the earlier assertions.
"Script" is the one that [fences.md](fences.md) names. Every such script that was run failed, but for the one marked, and the column says whether the checker found the breach too.

| Fence removed | `--faults` | Checker | Old judges | The checker in its script |
|---|---|---|---|---|
| Two members commit | `power,isolate,cut-link`, 4 s | 60 | 1 | Yes |
| ... in two zones | `zone-down,zone-loss,slow-disk`, 4 s | 8 | 0 | None is named |
| An acknowledgement waits for the sync | `power,slow-disk,blackout`, 4 s | 60 | 0 | Yes |
| The log is synced | `power,blackout`, 4 s | 60 | 52 | Yes |
| The tail is copied | `kill,cut-link,slow-disk` | 18 | 0 | Yes |
| The furthest end wins (the shortest does, but no less than a known commit) | `kill,power,cut-link` | 25 | 21 | Its script passes; yes in another |
| ... and no end below a known commit | `kill,power,cut-link` | 21 | 22 | Yes |
| All members but one are sealed | `depose,split,cut-link` | 14 | 13 | No; yes in another |
| A sealed member stops | `depose,cut-link,pause,slow-net` | 2 | 2 | Yes |
| A sealed owner stops | `depose,cut-link,restart,slow-net` | 1 | 1 | Not run |
| A restarted member is not fresh | `old-disk,kill,isolate` | 1 | 1 | No |
| Vouching | `wipe,kill,isolate` | 0 | 0 | No |
| Two members have a witness | `split-forget`, 14 s | 0 | 0 | No |
| The owner speaks alone only if the epoch never opened | `split-forget,depose` | 0 | 0 | No; yes in another |
| An older seal is refused | `split-forget,slow-net,pause` | 0 | 0 | No |
| An older opening is refused | `split-forget,slow-net,pause` | 0 | 0 | No |
| Proposals are remembered | `split-forget,etcd-old`, 14 s | 0 | 1 \* | Yes |
| ... and the latest active epoch, and a bare active record | `split-forget,etcd-old`, 14 s | 0 | 1 \* | Yes, each alone too |
| Only etcd activates | `split-forget,etcd-lossy` | 0 | 0 | No; yes in another |
| A seal is answered after a sync | `power,slow-disk,restart` | 0 | 0 | Not run |
| A release waits for the new members | `restart,remove,wipe` | 0 | 0 | No |
| Only the named process acknowledges | Not run | | | Yes |
| Only the named process joins; a shard is created once; only a disk that vouches is a copy | Not run | | | No |

\* Seed 27, for watched writes that a gateway fenced with no cause that the history shows. No commit was lost, and the cause was not found. The sound program passes that seed, and 60 more with those faults.

Apart from that seed, the old judges failed only 4 that the checker passed: with no regard for a known commit, a shard stopped serving. The new assertion of succession fired in 22 seeds of that row.

The gain is in durability: 1, 0, 0 and 0 seeds became 60, 8, 60 and 18. For a single history it adds little to seeds, since a fork that happens is nearly always read.

## What the trial changed

- **The tail.** At first the checker looked only at the record that commits. An epoch's first commit also commits all that it took over, so it now demands two machines for those records too. The row of the tail rests on that.
- **The log's scripts** ran on a rig without the checker. All of them have it now.

## What it misses

- **It sees a breach, not a risk.** The rows of zeros need a race that 60 seeds do not reach; the witness took 400 seeds of 40 s. Most of their scripts fail on the wrong opening, before anything commits. So the scripts still hold those fences.
- **A copy counts for ever once it is synced.** A release or a trim that comes too early is not seen until an epoch lacks the record.
- **Any salvage excuses the history before it,** even one that is said to lose nothing, or that `trust_disks` makes. Such a salvage rests on disks being true, which seeds break on purpose. The history checker judges those.
- **Reads and deep files** are not its business.

## The new assertions

They abort in release builds, so the same model tried to make each fire in a sound program. 360 seeds, aimed at old images, lost disks, a forgetful etcd, clocks, and gateways under failover, fired none. Reading found four ways:

| Bytes | Assertion | Now |
|---|---|---|
| A member's disk has a trim past the opening, since every other disk was put back | `held <= last` | The trim does not count until this history has covered as much |
| A peer's opening has `copy_after` past its own index | `held <= last` | Refused |
| A peer answers a fetch with more records than were asked for | `held <= last` | The rest are dropped |
| A record that is fetched for the archive has an earlier epoch | Epochs never fall | The chain breaks, and a new base follows |

The first needs no bug, only an operator who restores a cold copy and leaves one later node as it was. By reading, 0.5.0 has no assertion there, and lets that node acknowledge records which it drops as trimmed.
`Rollback.ANodeThatDidNotGoBackWithTheOthersIsNoCopyOfWhatItHasTrimmed` and `ChainWriter.RefusesARecordWhoseEpochFalls` were seen to abort before the fixes.
`Fence.PositionsThatAreOutOfOrderAreRefused` has the second, but was not run without its fix. The third has no test.

The others rest on no outside bytes. Those of succession repeat a test just before them. A clock's dissent is clamped where it is made, and a peer's is never stored. An answer's position is the top's own, and a backup's is tested first.
A gateway changes a route only along with its count of news, which puts the orders in lanes, and changes a login only with none under way.

The refusals of positions drop nothing that a sound owner sends. Each message's `last` is at least its `commit`, also for the spare and behind a large record, and the code that sends them is the same as in 0.5.0.
A real cluster with one write node and one backup of each release counted no bad record, under load, through four restarts, and with values of 2 MiB.

## Tried and dropped

- **Asserting in `ChainWriter::OnArchived` that sections arrive with no gap.** A woken backup's old upload can end after its writer was replaced, so a sound program breaks that.
- **A longer wait, for the lease's margin.** That would have changed the fault tests' timings. The lease became 30 s shorter instead, which is still past the promised 15 minutes.
