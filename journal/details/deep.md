# The deep levels

Area: storage. Kind: reference. State: as of 016d6a7b.

A shard's deep levels are a list of sorted runs, newest first, that hold its log up to the position `covered`. That
list is the **manifest**. Only an **install**, a committed record in the shard's log, changes it. The code is in
`src/deep`.

| Part | Runs on | Job |
|---|---|---|
| Manifest owner | The shard's owner, for one epoch | Offers runs, judges installs, publishes manifests, releases former holders |
| Holder | Each merge node and backup of the shard | Mirrors the manifest's files, serves files and reads, repairs, deletes |
| First merger | The first merge node in the placement | Also takes hand-offs and does the heavy merges |

Holders never read the log. Every message below may be lost, late or repeated, and is sent again until it has had its
effect. A settled shard sends nothing.

## Hand-off and install

```
manifest owner          first merger              other holders
   | Offer(run)              |                          |
   |------------------------>|                          |
   |<------ FetchChunk ------|  Stage(files)            |
   |                         |------------------------->|
   |                         |<------- FetchChunk ------|
   |  Install(edit, copies)  |<-- Staged(synced files) -|
   |<------------------------|                          |
   | appends; the log commits                           |
   |-- Publish(manifest) --->|------------------------->|   (to each holder directly)
   |<----- HolderState ------|--------------------------|
```

A hand-off copies the owner's files unchanged. A heavy merge starts at `Stage`. The merger proposes as soon as one holder
on another machine has synced the new files, so a frozen backup delays nothing while another is up. The owner keeps the
run until a holder reports a whole tree that covers it.

A [restore](archive.md#how-a-restore-works) adds runs in the same way, but the merger pulls their files from the command.

An install logs the whole manifest, which takes about 40 bytes for each file. A `Publish` leaves out the runs that its holder has reported seeing.

The manifest owner checks an install against the last manifest that it appended, committed or not (`install_check.cc`):

| Condition | Otherwise it counts `deep.install_`… |
|---|---|
| It is for the manifest owner's epoch | `stale_epoch` |
| The sender is the very process named as first merger | `not_merger` |
| The output is not installed already | `duplicate` (harmless) |
| Every input is in the manifest | `inputs_gone` |
| The inputs are neighbours, in order | `inputs_apart` |
| A hand-off has `after <= covered < upto` | `not_at_covered` |
| Two holder processes of this epoch, on two machines, and in two [zones](zones.md) if the holders span two, synced the new files | `too_few_copies` |
| Each other file of the output is listed by an input | `file_unlisted` |
| Tombstones were dropped only if the oldest run is an input | `tombstones_needed` |

A merger that stays first through a change of epoch keeps its merges, and stages and proposes them again. It drops its
hand-off, which the owner offers again.

## When a file is deleted

A holder deletes a file when none of these needs it: its newest manifest, the one that it has saved, its last whole tree, a tree replaced in the
last 2 s, the staged set, or a running merge or copy. A replaced tree that keeps a merge's inputs goes sooner, after 200 ms
without a read. One that a scan has read stays for as long as a scan may take, 4 times `request_timeout`. A shard keeps at most 32
replaced trees. Time alone never ends a need that safety rests on. The holder looks through a shard's files only when a
need has ended, so a hand-off costs it nothing for the older files (`sweeper.cc`).

- The merger un-stages a proposed edit only when a committed manifest has it or rules it out. A refusal is not enough.
- A holder forgets an un-staged file only when it has a manifest as new as the one that the `Stage` named, or a `Publish`
  of a later epoch.
- A restarted holder deletes nothing until a `Publish` names its new process, or it is released. Its last whole tree keeps its files even if some of them fail to open.
  If it finds no whole tree, as when a file or the saved manifest is lost, all the files that it finds count as that tree.

A deleted file of 256 KiB or more stays for 5 s as a **spare**, and a new file of about its size is written over it, so the
disk has little to discard. Spares take at most a tenth as much as the other files, and count in `deep_bytes`. A copy that is
written over a spare starts again after a restart.

### Giving up a last tree

A holder's last whole tree ends when it has a newer one. Otherwise it must ask the manifest owner, which it does once a second if the map leaves it out,
or if it has no room for the present tree beside the last. No timer and no count takes the place of that answer.

The manifest owner has one rule (`ShardManifestOwner::CanSpare`). Other holders, which it knows by their process, must be whole in this epoch, and must have
[verified their copies](#checking-a-copy) for this purpose. They must span two machines. They must also span two zones, if the shard's holders do or if the
node that asks is in another zone than they are. Only an operator's `tercet remove` of that node waives its zone.

| Who asks | What comes first |
|---|---|
| A former holder | It leaves `manifest.sources`, the list of nodes that may have the files. For that every holder must have verified its copy, but for those whose disks are full, hung or failing. It serves files and reads until it is released |
| One that has restarted, or that this manifest owner did not drop in the last 10 s | A commit lists it among the sources again, so the holders verify anew. That commit also proves that the manifest owner's epoch still stood. The same happens while the holders lack files that no source gives |
| A holder with no room | A commit, whose `Publish` has the other holders verify their copies. Those of 0.3.0 don't count |

A node ignores an answer from an epoch older than one that it has seen.

## Copying and repair

One mechanism does replication, catch-up and repair: compare the manifest and the staged set with the folder, and pull
what is missing, 32 files of a shard at a time. A copy resumes where it stopped, and moves to the next source on a failure.

| | Live files | History |
|---|---|---|
| Which | Staged, or missing on a holder that has been whole | The rest |
| Source | The first merger first | The backups, then merge nodes |
| Order | At once, up to 24 files | Shard by shard, fewest whole holders first, 8 files at a time, or up to 32 small ones |
| Rate | No cap | `copy_bytes_per_second` at each end |

A holder is not sent large values that it has already. For a live value file it first pulls the run's table, which gives each value's key, place and checksum.
It then **rebuilds** the file from its own top, after a hand-off, or from its own files, after a merge, and pulls only the gaps. The file's hash is checked as after any copy.

History backs off, to a thirty-second of the cap at least, while log syncs take a third (and 1 ms) longer than when calm.
Whatever they take at that floor counts as calm.

Writes share the links, so history also keeps their queues short (`link_window.cc`). A holder pings its sources, and asks for between 16 KiB and 16 MiB at a time:
as much as delays those pings by under 2 ms, or by a quarter where they are slow anyway. It also asks for less while every ping is over 5 ms late, as when several holders share a link.

A backup that joins a shard with no files starts its top at the new epoch, and skips the older log. It replays that log only if
the files are all there before hand-offs have covered it.

A file that is [damaged or in doubt](#checking-a-copy) is not served, and is pulled again. If no source has it, status
says that the shard waits for deep files. A [salvage](salvage.md#what-is-kept) gives the file up.

Each holder saves each shard's last manifest in `manifests/SHARD`, about a second late, and its last whole one if that is older. With them a restarted holder answers
reads at once, and a salvage that finds no log has a manifest to start from. When more than four change in a second, they share one file and its syncs, `manifests/backlog`, and get their own files a few at a time.
A saved manifest counts as lost if it is damaged, or if its reads keep failing while those of another work. If a start can read none of them, it fails and says why, since the error may pass.

## Room on the disk

Copies and merges pause rather than use the [log's room](sick-nodes.md#full-disks). Above that, a holder books room for a whole set of files before it pulls
any of them (`disk_room.cc`), so half-copied sets can't block each other. Only merges give room back, so each set must leave some free:

| Set of files | Leaves free |
|---|---|
| A hand-off with no deletion | The tables of the largest shard, and a sixteenth of the disk up to 1 GiB |
| A hand-off with deletions | Its own shard's tables and half of that sixteenth, less the share that its deletions could free of what is already deep |
| The output of a merge, or a repair | Nothing |
| Other files of the manifest | Half of that sixteenth |
| Those, on a merge node that stands in for a backup | A quarter of its room for files, so that old files do not make it full. New files and the outputs of merges need their second copy, and may use that quarter |

What gets no room does not stay in the way:

- A holder tells the owner that the hand-off has no room. Where the holders span two zones, only those outside the merger's count as a second holder here. After `hand_off_after` the owner makes its offer again, with the deletions since and without what they delete.
- After 2 s the offer's tombstones go ahead alone. A merge that includes the oldest run drops their keys, and what has expired. That tree serves reads and archives only from the offer's end on (`Manifest::deleted_upto`).
- A merge is planned to fit what is free on the merger and on a second holder, and runs alone if two might not fit. If no second holder has room for its output, it is given up and planned again.
- A backup whose files wait for room drops its tops, and redirects reads until hand-offs have caught up. Its hand-offs may count on the room that its log will give back.
- A holder that has no room for the present tree [gives up its last one](#giving-up-a-last-tree), if others can make up for it. If they can't, it counts as full until there is room.

## Checking a copy

To **verify** a file, a holder opens it by its path, reads it past the page cache, and compares its size and hash with the manifest's.

| A file is | After | Until |
|---|---|---|
| Damaged | A wrong checksum, hash or size | It is replaced |
| In doubt | An error of the disk at an open or a read, or its disappearance. A lack of descriptors does not count | It is replaced, or passes a verification. The first follows after a second |

Neither counts as a copy. A salvage still counts on a file in doubt until 30 verifications in a row have failed.

| Files are verified | Which | Rate |
|---|---|---|
| By the scrub | All, once in each `scrub_every` | To finish in half of that time |
| Before a node [gives up its last tree](#giving-up-a-last-tree) | The shard's, on each holder that had them already | As for history |
| By [`tercet verify`](../../docs/runbook.md#replace-a-disk) | All, with those that await their install | As for history |
| When a puller reports a wrong hash | That one, at its source | No cap |

No rate is under 4 MiB a second. The scrub saves its place in `node/scrub`, and goes on from there after a restart. It also writes each saved manifest again.

`tercet verify` asks every node itself, since status may be a second behind. Each node also reads its whole log past the page cache, has damaged
records fetched again, and reads `node/identity` and `node/segments` (`node/self_check.cc`). It passes once its logs and trees have
reached the furthest positions that any node gave in its first answer.

## Reads

A query names a window of log positions, and any whole tree with `covered` in the window answers it. If only later trees
are left the read is stale, and the caller starts again. A holder searches on its event loop. A search that lacks blocks or values notes all that it can, one worker reads the misses of
many searches side by side, and the search runs again. A cold key so costs one disk read, and one more if its value is large, as long as indexes and filters are cached. They take up to 2% of the tables. Only a
search that is too much work for the loop, or has missed six times, blocks a worker.

A search keeps what it has read until it ends. So a message that memory can't answer in one turn first reserves all that it may
come to hold: its queries' [room](memory.md#reads) and up to 512 KiB of file pieces for each. Until then it holds only its queries,
and after `request_timeout` it is refused unread. Small and large reads wait in separate lines. A query of release 0.2.0 names no room;
the holder tries it with a small one, and again with what it turns out to need.

A search on the loop needs its files open. A holder keeps a thirty-second of its limit on open files for that, and borrows half of what clients leave of their share.

Once a file has missed four times, 15 of its 16 misses are read past the page cache, which costs a third of the CPU. The sixteenth
goes through it, so that what is read often ends up cached.

The owner sends one turn's queries to a holder in messages of about 256 keys. It tries holders known to be whole, the merge
node first. After a refusal, or 20 ms of silence, it also asks the next, and avoids the slow one for a second. For small reads of keys the wait is twice
that holder's median, from 8 to 20 ms, and does not grow if it answers later messages first. A holder that
keeps answering earlier messages gets 100 ms, is not asked twice, and is not given up for one that is also slow: when all are
busy, repeats would only multiply their load. Answers that would take a reply past 8 MiB are asked for again, alone.
A large query travels alone, and gets 10 ms more for each megabyte of room. Each read has an id, and a holder that is asked again for one that
is under way only says so. A holder refuses large reads while 32 MiB wait on the asker's link. A backup that reads its own files also asks other holders after 100 ms.
A read that runs out of time gets `-OVERLOADED` if a holder said so, or was in touch all along and did not answer. Otherwise it gets `-CLUSTERDOWN`.
A shard with no runs is answered locally.

Three rules keep an owner from [adding to the load of slow holders](../slow-holders.md):

| Rule | What it does |
|---|---|
| The window | A holder is asked for 512 keys at a time, plus what it has answered in the last 0.2 s. Other reads wait on the owner, where they can still go to another holder. |
| The budget | Repeats are limited to a tenth of the first asks. Leaving a holder that is down, or lacks the files, is not a repeat. |
| Patience | A read waits up to a third of `request_timeout` past its deadline for an answer that is about due. |

## Merges

Merges take whole neighbouring runs. They rewrite tables, and only those value files that they reclaim
(`merge_policy.cc`).

| Merge | When |
|---|---|
| All runs | They hide 5% of the live data and 35% of the tables that would remain, and the node's garbage is over `garbage_percent` (25%); or this shard's is over 150%. The shard with most goes first |
| All runs, when idle | No hand-off for twice `hand_off_after`, and garbage is a tenth or there is a tombstone that could go. For tombstones alone it also waits 4 s for each MiB of tables |
| All runs, when a holder is full, or has less room left than the node has garbage | Garbage is a tenth |
| The runs from before a [purge](purge.md), and then their output | Until none of their value files has a value that was dead by then |
| One run, to thin it | In place of a merge of all, whose tables might not fit. The run is written again without what newer runs hide, which needs room only for the rest of it |
| One tier | Six or more neighbours in which no table is over twice the largest newer one |
| The cheapest four | The shard has 18 runs |
| One run, to reclaim | The shard's dead values pass `garbage_percent` of its live bytes, or 8% when the shard is idle or a holder is full |
| One run, to join files | The shard has over 1,024 value files under 64 MiB |

**Garbage** is of two kinds. **Dead** values are those that no run points at, and the manifest counts them exactly. **Hidden**
data is what newer runs have overwritten or deleted, with the tombstones that remember no version. To measure it, the merger
draws 256 keys from the oldest run and 64 from each other, by their bytes, and looks them up in each run that arrives above
(`shadows.cc`). So a deletion counts as what it deletes, and a shard that only grows has no garbage and is merged by tiers alone.
A merge drops what is hidden in the tables, and turns hidden values into dead ones.
As the bound is the node's, shards that fill together are merged in turn, each at about twice the mean garbage.

To **reclaim** a value file is to move its live values to a new one, on every holder. Any merge does so until the shard's dead values are 18% of its live ones: more with a higher `garbage_percent`, and 2% when idle or full.
While writes go on, it ranks files by their dead bytes for each live one, times their age. So young files, whose values are still dying fast, are left to empty.
Values from files that empty at very different rates go to different new files, so that quiet values are not moved again with busy ones (`lifetimes.cc`).
If large values are overwritten at random, moving them is the largest part of all disk writes, and only a higher [`garbage_percent`](../../docs/cli.md#settings) lessens it.

A merge also joins four or more files under 128 KiB. It moves one **slice** of values at most: 256 MiB, or twelve times its table, and never less than the table. Table and slice may pass 900 MiB only within a sixteenth of the free room, and 12 GiB.
So a merge needs room for its table and one slice, which on a tight disk is under 1 GiB for a shard of up to about 5 million keys. It moves less if the disk has no room for that, and a disk counts as full while it still has room for its largest table.
A table is always written whole, and so is a value file that 0.1.0 made larger than a slice.

Merges keep an even pace. A node reads three bytes for each that it was lately handed, and 16 MiB a second at least. The pace rises as garbage goes from 25% to 50% (a higher `garbage_percent` adds to both, and to those of strain below), or a
shard's mean runs from 9 to 18. Past that, or while a holder's disk is full, there is no limit.

At most `merge_threads` steps run at once, under `merge_bytes_per_second`, and the most urgent shard starts first. Merges
that include a shard's oldest run and merges that don't each have `merge_threads` slots and take turns, so a long merge
never blocks new runs. Each merge or copy has about 1 MiB in the disk's queue at most, so log syncs wait for little.
A new merge node merges the runs that it has while old files arrive.

## Holding hand-offs back

What a merge node does not take stays on the write nodes, as their debt. Its **strain** is the larger of two measures, over
the shards whose files it has:

| Measure | Strain 0 | Strain 1 |
|---|---|---|
| Garbage, against the rest, or `top_bytes` if that is more | 0.5 | 1.5 |
| Mean runs of a shard | 18 | 40 |

A gear engages when the strain `s` reaches 0.5 while a merge runs, and holds for as long as hand-offs wait. Each merged byte then
admits `(1 - s) / 2s` bytes of hand-offs, in the order of their offers (`intake.cc`). So hand-offs slow to the rate that
merges sustain, and the files stay near twice the live data.
Besides, past 24 runs one shard's hand-offs are spaced by 0.1 s times the square of the excess, and at 40 they stop.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Merges

A merge takes neighbouring runs, and `merge_policy.cc` picks them. Runs of like size are merged to keep their number
low. All of a shard's runs are merged when overwritten and deleted data passes `garbage_percent` of the node's live
data. The merge node estimates that garbage by sampling keys, so a shard that only grows is not rewritten for nothing.
Thresholds differ a little between shards, so those that were loaded together don't all merge at once.

A merge copies only pointers to large values. When enough of a value file is dead, a merge moves its live values to a
new one, a bounded slice at a time. Those moves are most of what disks write under random overwrites, so files are made
to die whole where they can. A hand-off writes a value file for each class of time to live, four at most. Files of
ordinary size are joined only when a shard has thousands, and then with their neighbours in age or deadline.
