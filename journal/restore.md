# A restore is a hand-off, and a standby goes by its logged time

Area: archive. Kind: decision. State: current.

## The problem

The [archive](archive.md) could only be exported and imported. That moves about 200,000 rows a second through JSON and the whole write path, and a cluster that is half filled looks like a whole one.
The goals were 70% of a plain copy's speed, any number of shards, and a second site from the same parts. [The manual](../docs/archive.md) says how it works. The options that lost were reasoned about, and not built.

## How the data gets in

| Option | Verdict |
|---|---|
| Send every row through the log | One mechanism for loading and following, but each byte is logged three or four times, sorted, and then written as files again. |
| Merge nodes read the place, and a new kind of install replaces all runs, as first designed | Every merge node needs the mount or the credentials, the order must lie signed in etcd, and each shard needs a change of epoch. |
| The command pushes files to the owner, which hands them over | A write node's disk is sized for its debt, and not for a whole run. |
| **The owner offers a run, and the merge node pulls its files from the command** | Chosen. It is one more field in `Offer`. Hashes, the second copy, room on the disks and the fence by epoch all come with the hand-off. |

The price is that all bytes pass through the command's machine. `--slots` spreads them.

With the same number of shards, a base's files go as they are, and the log after it becomes one more run. With another number, the command rebuilds a shard as an export does, and writes runs for each new shard.
Those hold the final state and share no key, so a repeat does no harm and their order does not matter. Stacking the runs of several old shards in one new shard would have spared that work, but each shard has [its own measured time](measured-time.md), and the versions of all but one would have been forgotten too soon.

## Where the state lies

etcd can go back or be emptied, and a standby that then opened to writes would be a second primary. So the state is a field of each shard's manifest. The count of loaded runs commits with the run, a salvage carries it along, and the controllers only show it.
The command keeps nothing: it asks all shards, and takes whichever step is due. Resuming, a second command and a standby that must load again are therefore one path.

Each change of stage raises a round, and a request names the round that it saw. So a late `Begin` can't empty a shard, and a late demotion can't close one that was promoted.

## What a loaded run hides from

Everything above the deep levels assumed that they hold only what has passed through the log.

| What remembered an empty shard | What it would have done |
|---|---|
| A top's floor and caches | A backup that was still copying would have said that a key is absent. Backups therefore learn of a load from the log, and not from their holder. |
| The ceiling on unseen versions | An old `IFNEWER` would have won. |
| The directory of tags | Scans across shards would have missed every key. |
| The owner's measured time | The new cluster's own age would have counted against each remembered version. |
| An archive of the new cluster | Its seconds would have lacked all that was loaded. A load now ends the chain. |

## Following

The shard's logged time of day is the cursor. It commits with the writes, outlives the log, and stands still on a standby anyway, so that nothing expires ahead of the source. A cursor in the manifest would have cost an install for each shard and second.

A step never holds writes of two seconds. Otherwise two followers that cut their steps differently could take a key forward and then back. A large second is split between slots, and its last part follows the commit of the others.
`models/follow.pml` has two followers, a late copy of any request, failovers and a promotion. It finds no error in 9,922 states, and one when any of three rules is taken out.
A fourth rule proved needless for safety: the owner counts stamps that have not committed, which only saves writes. The model was written after the code.

A demoted cluster goes on logging seconds, so its archive has no end to wait for. `promote` instead leaves a random number with each owner, and a follower echoes it once it has applied all that it found in a later listing.

## Figures

These are from a busy machine, with `benchmarks/restore.py`, 64 shards, and everything on one disk. The data is small and comes from the page cache, and the plain copy syncs its files one by one.

| Case | Plain copy | Restore | The command's memory |
|---|---|---|---|
| 498 MiB of small rows, two copies | 1.18, 1.34, 1.06 s | 0.88, 0.85, 0.69 s | 31 MiB |
| 768 MiB with large values, two copies | 1.59, 1.32, 1.41 s | 0.90, 1.05, 0.89 s | 32 MiB |
| The same with three copies, at a load of about 100. The restore does not wait for the third | 2.63, 2.65 s | 3.77, 4.18 s | |
| 299 MiB of small rows into 256 shards, likewise | 1.87 s | 2.70 s | |

A standby of 1,024 shards on two write nodes replayed a backlog of a million writes in 1.1 s. At 100,000 writes a second its lag was 1.5 s at p99, and the planned switch took 3.0 s. That is one run.

## What went wrong, and whether the tests have teeth

A follower that slept past `--keep-for` found its log gone, and emptied shards to load them again, though another follower had kept them up to date. The model could not show that, as it has no loading. A follower now looks at the shards' times first.
Of 399 seeds of `RestoreSeeds`, two failed: a command gave up after 10 s with no first answer from a write node.

A second reader found three losses: [RS1](bugs/RS1-a-standby-emptied-itself-after-a-hole.md), [RS2](bugs/RS2-a-follower-changed-chains-unawares.md) and [RS3](bugs/RS3-two-restores-mixed-two-bases.md).
It also found that a restore hung in silence if a merge node joined meanwhile, since the command asked for addresses only when an owner failed.

| Fault put in | Caught by |
|---|---|
| A backup ignores loads | `ABackupThatSleptThroughIt*` |
| The owner's measured time runs on through a load | `VersionsStillRefuseLateWrites*` |
| A load does not end the archive's chain | `AnArchiveOfTheNewCluster*` |
| An owner takes a second that it has passed | `AFollowerThatWakes*` |
| A follower loads again without looking | `AFollowerThatOverslept*` |
