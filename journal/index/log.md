# The log

These are the [journal](../README.md)'s pages on replication, changes of epoch, salvages and the log on disk.

## Causes that recur

- A disk had gone back or lost its end, and the node still spoke for its past: [D7](../bugs/D7-a-blanked-last-write.md),
  [D8](../bugs/D8-an-old-image-and-a-lost-disk.md), [X2](../bugs/X2-a-damaged-list-of-segments.md),
  [X21](../bugs/X21-a-log-folder-that-was-mounted-late.md).
- An error that would pass was taken for damage, or a failed sync for a copy:
  [X23](../bugs/X23-read-errors-at-a-start-deleted-the-log.md), [X9](../bugs/X9-no-descriptor-taken-for-damage.md),
  [X20](../bugs/X20-a-restart-trusted-a-failed-sync.md).
- A salvage went ahead without something that a running node had:
  [NC1](../bugs/NC1-a-plain-salvage-passed-over-a-member-that-was-up.md),
  [NC2](../bugs/NC2-a-salvage-missed-a-log-across-a-broken-link.md),
  [O15](../bugs/O15-a-salvage-beside-a-newer-etcd-dropped-the-log.md),
  [O17](../bugs/O17-a-salvage-took-a-slow-holder-for-an-empty-one.md).
- A history that had been given up came back: [O1](../bugs/O1-old-nodes-outranked-a-salvage.md),
  [O28](../bugs/O28-a-forgotten-salvage-lost-to-the-old-history.md),
  [R11](../bugs/R11-an-old-etcd-repeated-a-salvage.md).

<!-- scripts/index_journal.py writes the rest of this page. -->

## Pages

| Page | Kind | State |
|---|---|---|
| [Going on without an absent member](../absent-member.md) | decision | off by default, as `trust_disks` |
| [Deciding conditional writes, and one home for each request](../deciding-writes.md) | decision | current |
| [How role changes are fenced](../fencing.md) | decision | current |
| [Flat rows for the log, and records that go out after their commit](../flat-log.md) | decision | current |
| [What a flush costs, and who needs it at once](../flush-cost.md) | decision | current |
| [Heirs that must fetch the log](../heirs-fetch-the-log.md) | decision | current |
| [Damage in a running node's log](../log-damage.md) | decision | current |
| [Beats as long as the latency budget allows](../long-beats.md) | decision | current |
| [Timing out on no progress](../no-progress.md) | decision | current |
| [Where a write waits on noisy links](../noisy-links.md) | decision | current |
| [One echo for the reads of all shards](../one-echo.md) | decision | current |
| [Peer links: who dials, and what counts as silence](../peer-links.md) | decision | current |
| [Restarting in debt](../restart-in-debt.md) | decision | current |
| [A salvage that loses nothing unasked](../salvage.md) | decision | current |
| [The log's third member](../third-member.md) | decision | current |
| [A torn end of the log, or a damaged one](../torn-or-damaged.md) | decision | current |
| [A device for the log](../wal-folder.md) | decision | current |
| [The log and the epoch change](../details/log.md) | reference | as of 016d6a7b |
| [How a salvage works](../details/salvage.md) | reference | as of 016d6a7b |

## Bugs that are not wholly fixed

| Bug | State |
|---|---|
| [CR2: Many owners fill a backup with large values](../bugs/CR2-many-owners-fill-a-backup-with-large-values.md) | open |
| [D7. A blanked last write and a lost disk brought an old value back](../bugs/D7-a-blanked-last-write.md) | fixed in part |
| [D8. An old image and a lost disk brought old values back](../bugs/D8-an-old-image-and-a-lost-disk.md) | fixed in part |
| [H2. An orderly stop and one lost disk needed `--accept-loss`](../bugs/H2-an-orderly-stop-and-a-lost-disk.md) | fixed in part |
| [H9. A second log member with a full disk stalled its shards](../bugs/H9-a-full-second-member-stalls-its-shards.md) | fixed in part |
| [O1. Nodes that returned after a salvage undid every write made since](../bugs/O1-old-nodes-outranked-a-salvage.md) | fixed in part |
| [O63. A salvage waited for good on one broken link, and status blamed lost disks](../bugs/O63-a-salvage-waited-on-one-broken-link.md) | fixed in part |
| [OP6. A copy from disk images lost writes that a backup's image had](../bugs/OP6-a-copy-lost-writes-that-an-image-had.md) | fixed in part |
| [OUT7: One start on an empty mount point spoils whole disks](../bugs/OUT7-one-start-on-an-empty-mount-point-spoils-whole-disks.md) | open |
| [R17, R24, R26, R36. Two faults together stop a shard that has lost nothing](../bugs/R17-R24-R26-R36-two-faults-that-need-an-operator.md) | fixed in part |
| [R25. On two machines, one death took an accepted loss](../bugs/R25-two-machines-and-one-death.md) | fixed in part |
| [REC2: A wiped disk and one restart stop shards](../bugs/REC2-a-wiped-disk-and-one-restart-stop-shards.md) | open |
| [X31. A new owner whose reads of the log hung kept its shards, and scans failed](../bugs/X31-a-new-owner-whose-log-reads-hung.md) | fixed in part |
| [TD1. Many shards on a tiny disk served no reads after a power cut](../bugs/tiny-disks-the-reserve-was-too-small-for-the-seals.md) | fixed in part |

## Fixed bugs

| Bug |
|---|
| [BH1. A busy heir was made to start its takeover again](../bugs/BH1-a-busy-heir-was-made-to-start-again.md) |
| [D10. With one of two zones cut off, writes were acknowledged in one zone](../bugs/D10-writes-acknowledged-in-one-zone.md) |
| [D11. When every node died at once, old images lost writes with no refusal](../bugs/D11-no-node-left-to-say-that-the-owner-died.md) |
| [D9. After a plain salvage over an old image, the last copy was deleted](../bugs/D9-a-plain-salvage-left-no-mark.md) |
| [FK4. Withheld log was set aside needlessly, and kept disks full](../bugs/FK4-withheld-log-was-set-aside-needlessly.md) |
| [GL2. Each salvage that accepted a loss copied the log in `set-aside/` again](../bugs/GL2-each-salvage-copied-the-log-in-set-aside-again.md) |
| [GR5. A move to a `--wal-dir` that was too small cut the log short](../bugs/GR5-a-move-to-a-small-device-cut-the-log.md) |
| [H1. Abandoned epoch proposals piled up until the cluster collapsed](../bugs/H1-abandoned-proposals-piled-up.md) |
| [H10. Spare log segments kept a full disk full](../bugs/H10-spare-segments-keep-a-disk-full.md) |
| [H11. An old stall made a later move refuse writes](../bugs/H11-an-old-stall-refused-later-writes.md) |
| [H26. A node with no byte free could not start](../bugs/H26-a-node-with-no-byte-free-cannot-start.md) |
| [H28. With two members to a log, an old etcd and one lost machine can need an accepted loss](../bugs/H28-an-old-etcd-and-a-lost-machine.md) |
| [H3. One start on unmounted folders blocked shards for good](../bugs/H3-a-start-on-unmounted-folders.md) |
| [H31. With two members, a planned change and a dead controller stopped shards](../bugs/H31-two-members-and-a-quick-witness.md) |
| [H42. One shard's full members stopped the other shards of its owner](../bugs/H42-one-shards-spent-members-stopped-the-others.md) |
| [H43. Two nearly full members left a log's records to each other](../bugs/H43-two-members-stood-aside-for-each-other.md) |
| [H45. A full disk with no reserve could not free its log](../bugs/H45-a-full-log-with-no-reserve-freed-nothing.md) |
| [HW10. Failed syncs of the end mark and the marks went unreported](../bugs/HW10-failed-syncs-of-the-marks-went-unreported.md) |
| [HW9. With `--wal-dir`, a dead data disk passed for healthy](../bugs/HW9-a-dead-data-disk-passed-for-healthy.md) |
| [JC5. A plain salvage said that shards go on, and then waited for a hung disk](../bugs/JC5-a-plain-salvage-waited-for-a-hung-disk.md) |
| [JC9. After a crash of all nodes, one broken link left shards stuck](../bugs/JC9-an-abandoned-proposal-lay-across-a-broken-link.md) |
| [KN1. A shard went on without the member that had the last copy of a write](../bugs/KN1-a-shard-went-on-without-the-last-copy.md) |
| [LD11. A member's relayed question ended an epoch that could serve](../bugs/LD11-a-relayed-question-ended-an-epoch.md) |
| [LD12. After two plain salvages, a third gave up keys that a holder had](../bugs/LD12-two-plain-salvages-disowned-a-holder.md) |
| [LD13. A waiting salvage went ahead though the holders had returned](../bugs/LD13-a-holders-return-did-not-call-a-salvage-off.md) |
| [LD2. The members' return set a waiting salvage off](../bugs/LD2-a-return-set-a-waiting-salvage-off.md) |
| [LD3. A disk with no byte free left the marks and the saved time stale](../bugs/LD3-a-full-disk-left-the-marks-stale.md) |
| [LOG2. A range deletion that had waited replied 0 and deleted nothing](../bugs/LOG2-a-range-deletion-that-waited-deleted-nothing.md) |
| [M1. A shard went on by itself on the word of an image that it had never joined an epoch](../bugs/M1-an-image-said-that-it-never-joined.md) |
| [M2. The wait for an absent member was too long after a change of leader, and too short after a second power cut](../bugs/M2-the-wait-for-an-absent-member.md) |
| [M3. A second salvage silenced the alarm for writes that the first had lost](../bugs/M3-a-second-salvage-silenced-the-alarm.md) |
| [ML1. A move to `--wal-dir` that had copied nothing held up every purge](../bugs/ML1-a-move-that-copied-nothing-held-up-every-purge.md) |
| [NC1. A plain salvage gave up commits that a member with a hung disk had](../bugs/NC1-a-plain-salvage-passed-over-a-member-that-was-up.md) |
| [NC2. A salvage gave up a former member's log across one broken link](../bugs/NC2-a-salvage-missed-a-log-across-a-broken-link.md) |
| [O11. A node that was off through a salvage under 0.1.0 deleted the only copy after the upgrade](../bugs/O11-a-salvage-of-the-first-release-left-no-mark.md) |
| [O13. A plain salvage that gave nothing up brought old values back](../bugs/O13-two-members-waived-in-turn.md) |
| [O15. Beside a newer etcd, a salvage dropped a log that three running nodes had](../bugs/O15-a-salvage-beside-a-newer-etcd-dropped-the-log.md) |
| [O17. A salvage took a slow holder for an empty one](../bugs/O17-a-salvage-took-a-slow-holder-for-an-empty-one.md) |
| [O2. A salvage threw away old keys that a surviving holder had whole](../bugs/O2-a-salvage-dropped-keys-that-a-holder-had.md) |
| [O26. With many shards, a salvage dropped hand-offs that a holder had had for seconds](../bugs/O26-saved-manifests-lagged-with-many-shards.md) |
| [O27. After two salvages in a row, a later one dropped a log that a running member had](../bugs/O27-salvages-ran-ahead-of-the-clock.md) |
| [O28. Once etcd was lost, the history that a salvage gave up could fork or win](../bugs/O28-a-forgotten-salvage-lost-to-the-old-history.md) |
| [O29. With holders on 0.2.0, no salvage frees a shard that lost a large value](../bugs/O29-a-salvage-beside-holders-of-0.2.0.md) |
| [O42. After a salvage had given up large values, going back to 0.2.0 stopped the shard's reads](../bugs/O42-no-way-back-after-a-lost-value.md) |
| [R10. A wrong answer that only the work that was set aside had fixed](../bugs/R10-the-fix-that-was-set-aside.md) |
| [R11. An old etcd repeated a salvage, and dropped later writes](../bugs/R11-an-old-etcd-repeated-a-salvage.md) |
| [R20. A node that had joined a forgotten opening kept its records for good](../bugs/R20-a-member-of-a-forgotten-opening.md) |
| [R42. A torn first chunk of 0.1.0 counted as damage](../bugs/R42-a-torn-first-chunk-of-an-old-log.md) |
| [R45. A node without direct I/O joined, and then stopped](../bugs/R45-a-node-without-direct-io-joins.md) |
| [R5. A changed byte in a log of 0.1.0 passed for a torn write](../bugs/R5-a-changed-byte-in-an-old-log.md) |
| [R9. A copy of the log made with hard links changed afterwards](../bugs/R9-hard-links-to-log-segments.md) |
| [T3. An outage of part of a disk passed for bad sectors, and cost the log](../bugs/T3-an-outage-of-part-of-a-disk-passed-for-bad-sectors.md) |
| [TP1. A copy of a data folder could start on its original's log](../bugs/TP1-a-copy-could-take-its-originals-log.md) |
| [V1. An owner of 0.2.0 passed for a lost log](../bugs/V1-going-back-passes-for-a-lost-log.md) |
| [V22. A returning member's last half second was set aside with no alarm](../bugs/V22-the-last-half-second-raised-no-alarm.md) |
| [W6. A backup forked after a plain salvage](../bugs/W6-a-backup-forked-after-a-plain-salvage.md) |
| [X11. Writes were acknowledged on a log file that had been removed](../bugs/X11-syncs-of-a-removed-segment.md) |
| [X15. A lost log segment was fetched again at one record a second, under `Healthy`](../bugs/X15-a-lost-segment-came-back-a-record-a-second.md) |
| [X16. A stall that ended in a failover made the shard's return refuse writes](../bugs/X16-a-stall-that-ended-in-a-failover.md) |
| [X2. A damaged list of segments hid a lost segment](../bugs/X2-a-damaged-list-of-segments.md) |
| [X20. A restart took a write whose sync had failed for a copy](../bugs/X20-a-restart-trusted-a-failed-sync.md) |
| [X21. A log folder that was mounted late passed for the one that it hid](../bugs/X21-a-log-folder-that-was-mounted-late.md) |
| [X22. Old images were believed while a holder that knew better was up](../bugs/X22-a-slow-holder-was-not-waited-for.md) |
| [X23. Read errors that passed during a start made a node delete its sound log](../bugs/X23-read-errors-at-a-start-deleted-the-log.md) |
| [X24. After a restart, shards waited for a holder that only their proposed owner could not reach](../bugs/X24-an-owner-that-could-not-reach-a-holder.md) |
| [X3. After a plain salvage, a returning owner served dropped values over newer ones](../bugs/X3-a-returning-owner-served-its-old-top.md) |
| [X42. After a power cut, a plain salvage makes holders set files aside](../bugs/X42-a-plain-salvage-sets-files-aside.md) |
| [X9. A passing lack of descriptors was taken for damage, and stopped the node](../bugs/X9-no-descriptor-taken-for-damage.md) |
