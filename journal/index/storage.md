# Storage

These are the [journal](../README.md)'s pages on memtables, runs, merges, copies of files, and room on disks.

## Causes that recur

- A node deleted the last sound copy, because it trusted a timer or an unverified copy:
  [D13](../bugs/D13-a-short-fault-erased-a-second-zone.md),
  [D30](../bugs/D30-a-returning-holder-gave-up-its-zones-copy.md),
  [O60](../bugs/O60-a-former-holder-deleted-the-last-copy.md), [Y4](../bugs/Y4-remove-deleted-the-only-sound-copy.md).
- Freeing room needed room: [H14](../bugs/H14-deleting-never-frees-a-full-merge-disk.md),
  [R33](../bugs/R33-a-full-disk-had-no-room-for-a-table.md),
  [RB2](../bugs/RB2-a-full-disk-tried-only-the-largest-reclaim.md),
  [TP3](../bugs/TP3-deletions-left-no-room-for-their-merges.md).
- A check read a cache, or skipped a part of what it claimed: [D3](../bugs/D3-the-scrub-read-the-page-cache.md),
  [OP7](../bugs/OP7-verify-passed-what-it-had-not-checked.md), [T2](../bugs/T2-verify-passed-over-staged-files.md).

<!-- scripts/index_journal.py writes the rest of this page. -->

## Pages

| Page | Kind | State |
|---|---|---|
| [Turning slow merges into slow writers](../back-pressure.md) | decision | current |
| [What a backup does with the log](../backup-top.md) | decision | current |
| [Filling a new backup under load](../catch-up.md) | decision | current |
| [A holder with fifty times more data than memory](../cold-data.md) | decision | current |
| [Cold reads](../cold-reads.md) | decision | current |
| [The deep levels at real size](../deep-at-size.md) | decision | current |
| [Measuring garbage](../deep-garbage.md) | decision | current |
| [The shape of the deep levels, and where values go](../deep-levels.md) | decision | current |
| [The size of the deep levels](../deep-space.md) | decision | current |
| [Merges at an even pace](../even-merges.md) | decision | current |
| [Value files that die whole](../files-die-whole.md) | decision | current |
| [Formats that can change](../formats.md) | decision | current |
| [Pacing hand-offs, and what still stalls the log](../hand-off-pace.md) | decision | current |
| [Handing runs over, and fencing installs](../hand-off.md) | decision | current |
| [What overwrites of large values cost](../large-values.md) | decision | current |
| [When a last copy may go](../last-copies.md) | decision | current |
| [A limit on memory below the defaults](../memory-limit.md) | decision | current |
| [Where a node's memory went](../memory.md) | decision | current |
| [The memtable: hashed and sorted at flush, or ordered](../memtable.md) | decision | current |
| [Merges on tight disks](../merges-on-tight-disks.md) | decision | current |
| [One figure for a node's memory](../one-memory-figure.md) | decision | current |
| [Backups that outgrew their budgets](../pinned-memtables.md) | decision | current |
| [Deleting a range](../range-deletion.md) | decision | current |
| [Holders rebuild value files](../rebuilt-values.md) | decision | current |
| [Slow holders, and what owners made of them](../slow-holders.md) | decision | current |
| [Small hand-offs](../small-hand-offs.md) | decision | current |
| [The table format](../table-format.md) | decision | current |
| [Tops that stay in memory](../tops-in-memory.md) | decision | current, with a smaller default |
| [What `tercet verify` must ask](../verify.md) | decision | current |
| [Deciding `IFNEWER` without reading](../version-ceilings.md) | decision | current |
| [Catching up, verifying and purging at size](../wider-upkeep.md) | decision | current |
| [zstd for large values](../zstd.md) | decision | current |
| [Shards of true size on real machines](../slice-of-0.6.0.md) | figures | current |
| [The deep levels](../details/deep.md) | reference | as of 016d6a7b |
| [A node's memory](../details/memory.md) | reference | as of 016d6a7b |
| [Erasing data](../details/purge.md) | reference | as of 016d6a7b |
| [Tables and their files](../details/tables.md) | reference | as of 016d6a7b |
| [The top levels](../details/top.md) | reference | as of 016d6a7b |

## Bugs that are not wholly fixed

| Bug | State |
|---|---|
| [CR3: Garbage stays beside values that compress well](../bugs/CR3-garbage-stays-beside-values-that-compress-well.md) | open |
| [H15. A merge node that could take no file kept its shards for ever](../bugs/H15-a-merge-node-that-could-take-no-file.md) | fixed in part |
| [KB11. Work grew with the square of a shard's files, and all manifests took one turn](../bugs/KB11-work-grew-with-the-square-of-a-shards-files.md) | fixed in part |
| [L1. Deleting never freed the only holder of a second zone](../bugs/L1-deleting-never-freed-a-zones-only-holder.md) | fixed in part |
| [A rebuild flooded thin links and never finished](../bugs/RB1-a-rebuild-flooded-thin-links.md) | fixed in part |
| [TREE1: Reclaiming large values fills a merge node](../bugs/TREE1-reclaiming-large-values-fills-a-merge-node.md) | open |
| [TREE3: A shard that has lost a file stops its neighbours](../bugs/TREE3-a-shard-that-has-lost-a-file-stops-its-neighbours.md) | open |
| [TREE4: A backup that has fallen behind never catches up under writes](../bugs/TREE4-a-backup-that-has-fallen-behind-never-catches-up-under-writes.md) | open |
| [TREE5: Samples of long keys fill a merge node](../bugs/TREE5-samples-of-long-keys-fill-a-merge-node.md) | open |
| [TREE6: One crash makes a full cluster unreadable](../bugs/TREE6-one-crash-makes-a-full-cluster-unreadable.md) | open |
| [TREE7: Full holders wait for each other](../bugs/TREE7-full-holders-wait-for-each-other.md) | open |
| [TREE9: Nothing old expires while a merge node is awaited](../bugs/TREE9-nothing-old-expires-while-a-merge-node-is-awaited.md) | open |

## Fixed bugs

| Bug |
|---|
| [CO2. A full cluster refused writes after all its keys had expired](../bugs/CO2-expiry-never-freed-a-full-cluster.md) |
| [D13. A fault of seconds erased the second zone's only copy of the deep files](../bugs/D13-a-short-fault-erased-a-second-zone.md) |
| [D20. A disk that was full for 5 s erased the second zone's only tree, if its holder was catching up](../bugs/D20-a-full-disk-erased-a-stale-last-tree.md) |
| [D21. Errors that passed during a start made a holder delete its last whole tree](../bugs/D21-errors-at-a-start-cost-a-holder-its-tree.md) |
| [D3. The scrub of deep files read the page cache, and not the disk](../bugs/D3-the-scrub-read-the-page-cache.md) |
| [D30. A former holder that returned was released, though it had its zone's only copy](../bugs/D30-a-returning-holder-gave-up-its-zones-copy.md) |
| [D31. A former holder that returned was released with no verification, and deleted the only sound copy](../bugs/D31-a-returning-holder-was-released-unverified.md) |
| [D4. Deep files that were removed under a running node were never missed](../bugs/D4-removed-files-were-never-missed.md) |
| [D6. Failed syncs of incoming files were told to nobody](../bugs/D6-disk-errors-were-told-to-nobody.md) |
| [FD1. Writes were refused for full disks, and status named no disk](../bugs/FD1-disks-refused-writes-and-status-named-none.md) |
| [H14. A merge disk that debt had filled was never freed by deleting keys](../bugs/H14-deleting-never-frees-a-full-merge-disk.md) |
| [H16. A passing read error marked a sound file damaged for good](../bugs/H16-a-passing-error-condemned-a-file.md) |
| [H17. A read at a backup whose disk hangs is never answered](../bugs/H17-a-read-on-a-hung-disk-is-never-answered.md) |
| [H18. A salvage could not free a shard whose table was cut short on every holder](../bugs/H18-a-salvage-could-not-free-a-short-table.md) |
| [H20. An idle shard with a long manifest logged it again for ever](../bugs/H20-an-idle-shard-logs-its-manifest-for-ever.md) |
| [H21. An idle shard kept the space of deleted large values](../bugs/H21-deleted-large-values-keep-their-space.md) |
| [H22. Large values passed `merge_bytes_per_second`](../bugs/H22-large-values-pass-the-merge-cap.md) |
| [H24. A deep file that could not be opened was never repaired](../bugs/H24-a-file-that-could-not-be-opened.md) |
| [H27. A write node that its own debt had filled could not hand over](../bugs/H27-a-write-node-filled-by-its-own-debt.md) |
| [H32. A backup that dropped its tops did not answer for idle shards again](../bugs/H32-a-backup-that-dropped-its-tops.md) |
| [H40. A backup with half of its disk free stopped writes](../bugs/H40-a-half-empty-backup-stopped-writes.md) |
| [L2. A second zone's only backup never got its shards back if its disk was nearly full](../bugs/L2-a-nearly-full-backup-never-got-its-shards-back.md) |
| [L3. `tercet verify` could not pass for a shared disk, and never ended for a stand-in with no room](../bugs/L3-verify-could-not-pass-or-end.md) |
| [LD1. One lost input of a lost merge cost all the others](../bugs/LD1-one-lost-input-cost-all-of-a-merge.md) |
| [ML2. Beside a program that kept filling the disk, a node soon could not start](../bugs/ML2-a-filler-kept-what-a-start-borrowed.md) |
| [O60. A former holder that returned deleted the only copy of the files that its shard was stuck on](../bugs/O60-a-former-holder-deleted-the-last-copy.md) |
| [O62. `tercet verify` never ended while another holder's disk was full or hung](../bugs/O62-verify-never-ended-beside-a-full-disk.md) |
| [OP7. `tercet verify` passed what it had not checked](../bugs/OP7-verify-passed-what-it-had-not-checked.md) |
| [OUT5: A disk that was mounted under a running node had its log deleted](../bugs/OUT5-a-late-mount-destroyed-the-real-logs.md) |
| [OX1. Holders of three times the data refused overwrites half of the time](../bugs/OX1-small-holders-refused-overwrites.md) |
| [R18. A full cluster could not delete its way out after a change of leader](../bugs/R18-a-full-cluster-after-a-change-of-leader.md) |
| [R33. A full disk had no room to merge a large table](../bugs/R33-a-full-disk-had-no-room-for-a-table.md) |
| [R34. Merge nodes filled their disks by standing in for a backup](../bugs/R34-standing-in-filled-merge-disks.md) |
| [R4. One lost value brought hundreds of other keys' old values back](../bugs/R4-one-lost-value-brought-old-values-back.md) |
| [R9. A copy of the deep files that was made with hard links changed afterwards](../bugs/R9-deep-files-with-a-second-link.md) |
| [A full disk tried only the reclaim that it had no room for](../bugs/RB2-a-full-disk-tried-only-the-largest-reclaim.md) |
| [SV1. A salvage gave up the files of a holder that had come up meanwhile](../bugs/SV1-a-salvage-missed-a-holder-that-came-up.md) |
| [T2. `verify` passed over a damaged file whose install had yet to commit](../bugs/T2-verify-passed-over-staged-files.md) |
| [T4. A holder that could save no manifest stayed `Healthy`](../bugs/T4-a-holder-that-could-save-no-manifest.md) |
| [TP2. With many shards, deletions freed a full disk far too late](../bugs/TP2-many-shards-kept-a-full-disk-full.md) |
| [TP3. Deletions left a full backup no room for their own merges](../bugs/TP3-deletions-left-no-room-for-their-merges.md) |
| [TREE10: A merge node that was paused and replaced installed its old output](../bugs/TREE10-a-replaced-merge-node-installed-its-old-output.md) |
| [UO9. The advice of `verify` took a node down](../bugs/UO9-verifys-advice-took-a-node-down.md) |
| [VF1. `verify` called a whole log behind while a change of epoch was unfinished](../bugs/VF1-verify-failed-in-an-unfinished-change-of-epoch.md) |
| [X13. `remove` of a stopped node let the only sound copy go](../bugs/X13-remove-of-a-stopped-node-did-not-wait-for-verifying.md) |
| [X14. `verify --without` passed while the spared node had the only copy](../bugs/X14-verify-passed-a-blank-backup.md) |
| [X30. A hung write of a table file was never noticed, and writes were refused for good](../bugs/X30-a-hung-write-of-a-table-went-unnoticed.md) |
| [X36. A saved manifest with a read error at a start was taken for lost](../bugs/X36-a-saved-manifest-with-a-read-error.md) |
| [Y1. A file whose sync had failed was synced again after a restart, and counted as a copy](../bugs/Y1-a-failed-sync-was-retried-after-a-restart.md) |
| [Y2. A node that restarted often never scrubbed its lowest shards](../bugs/Y2-restarts-put-the-scrub-off.md) |
| [Y3. A backup with no files counted as a copy](../bugs/Y3-an-empty-backup-counted-as-a-copy.md) |
| [Y4. `tercet remove` deleted the only sound copy](../bugs/Y4-remove-deleted-the-only-sound-copy.md) |
| [`.part` files stayed beside their finished copies](../bugs/part-files-stayed-beside-their-copies.md) |
