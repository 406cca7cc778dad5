# The archive

These are the [journal](../README.md)'s pages on snapshots, restores and second sites.

## Causes that recur

- After a step of the clocks, one time named two instants: [AR1](../bugs/AR1-a-leap-of-the-clock-gave-a-later-state.md),
  [AR3](../bugs/AR3-retention-deleted-the-present.md), [SA4](../bugs/SA4-a-second-mixed-two-times.md),
  [ZA4](../bugs/ZA4-steps-that-begin-no-era.md).
- An archive with a missing part passed as sound: [AR2](../bugs/AR2-a-short-log-passed-as-sound.md),
  [BK4](../bugs/BK4-a-missing-base-passed-as-sound.md), [TO10](../bugs/TO10-verify-called-a-vanished-place-sound.md).
- A second site opened without proof that the first had stopped: [KN2](../bugs/KN2-two-sites-took-writes.md),
  [FA2](../bugs/FA2-FA4-promotions-with-no-proof-or-no-fence.md), [XO1](../bugs/XO1-hung-uploads-hid-a-fence.md).
- Log was dropped before the archive had it: [AR4](../bugs/AR4-restarts-in-an-outage-make-a-hole.md),
  [JO2](../bugs/JO2-a-drain-erased-log-that-the-archive-lacked.md),
  [K36](../bugs/K36-a-purge-left-a-hole-in-the-archive.md).

<!-- scripts/index_journal.py writes the rest of this page. -->

## Pages

| Page | Kind | State |
|---|---|---|
| [Leads on the archive](../leads-on-the-archive.md) | check | of its time |
| [The archive at terabytes](../archive-at-size.md) | decision | current |
| [Eras of the archive's seconds](../archive-eras.md) | decision | current |
| [The archive](../archive.md) | decision | current |
| [The change feed](../feed.md) | decision | current |
| [A backup reads only its own chains](../own-chains.md) | decision | current |
| [A restore is a hand-off, and a standby goes by its logged time](../restore.md) | decision | current |
| [When one backup stands in for another](../standing-in.md) | decision | current |
| [A take-over's proof, and the rest of the log](../take-over.md) | decision | current |
| [Whole seconds at a standby](../whole-seconds.md) | decision | current |
| [The archive and restores](../details/archive.md) | reference | as of 016d6a7b |

## Bugs that are not wholly fixed

| Bug | State |
|---|---|
| [ARC4: A restore never starts while the store limits requests](../bugs/ARC4-a-restore-never-starts-while-the-store-limits-requests.md) | open |
| [ARC8: Bases crowd the log off the link](../bugs/ARC8-bases-crowd-the-log-off-the-link.md) | open |
| [FA1: Two standbys of one source both opened](../bugs/FA1-two-standbys-both-opened.md) | fixed in part |
| [K37: A restore can't go on once its second has expired](../bugs/K37-a-restore-outlasted-its-second.md) | open |
| [TE2: One dead write node stopped the archive for five minutes after a long outage](../bugs/TE2-a-dead-node-stopped-the-archive.md) | fixed in part |
| [TF1: The feed could miss changes in silence](../bugs/TF1-silent-misses-of-the-feed.md) | fixed in part |
| [ZA4: A step back that begins no era can mix a second, or end the archive's seconds](../bugs/ZA4-steps-that-begin-no-era.md) | fixed in part |

## Fixed bugs

| Bug |
|---|
| [AR1. After a leap of the clock, a past second gave a later state](../bugs/AR1-a-leap-of-the-clock-gave-a-later-state.md) |
| [AR2. An archive with a short log passed as sound, and could not be read at all](../bugs/AR2-a-short-log-passed-as-sound.md) |
| [AR3. Retention deleted the present after the clocks were set back](../bugs/AR3-retention-deleted-the-present.md) |
| [AR4: Restarts during an outage of the place made a hole](../bugs/AR4-restarts-in-an-outage-make-a-hole.md) |
| [AR5: A standby waited for clocks that were set back](../bugs/AR5-a-standby-waits-for-clocks-that-were-set-back.md) |
| [AR6: The first writes after a start counted toward an earlier second](../bugs/AR6-writes-at-a-start-counted-toward-an-earlier-second.md) |
| [ARC1: A backlog counted as a stall, so the archive never caught up](../bugs/ARC1-a-backlog-counted-as-a-stall.md) |
| [ARC2: A switch was called off before the archive knew](../bugs/ARC2-a-switch-was-called-off-before-the-archive-knew.md) |
| [ARC3: Another archive at the same path renewed a lease](../bugs/ARC3-another-archive-renewed-a-lease.md) |
| [ARC5: A replaced site passed for the present](../bugs/ARC5-a-replaced-site-passed-for-the-present.md) |
| [ARC6: A second of a standby's archive lacked keys that it served](../bugs/ARC6-a-standbys-archive-dropped-keys.md) |
| [BK1: The archive stood still while status called it current](../bugs/BK1-the-archive-stood-still-under-healthy.md) |
| [A second `archive start` cut the retention to a day](../bugs/BK10-a-second-start-cut-the-retention.md) |
| [BK2: `snapshot create` gave a snapshot that could not be read](../bugs/BK2-a-snapshot-that-was-never-readable.md) |
| [BK3: `restore --at latest` finished an older second](../bugs/BK3-latest-restored-an-older-second.md) |
| [BK4: A missing base passed as sound](../bugs/BK4-a-missing-base-passed-as-sound.md) |
| [BK5: A rolling restart made a hole in an archive in S3](../bugs/BK5-a-rolling-restart-made-a-hole.md) |
| [BK6: The archive joined two histories](../bugs/BK6-the-archive-joined-two-histories.md) |
| [BK9: Rewriting the credentials ended the follower](../bugs/BK9-new-credentials-ended-the-follower.md) |
| [CN3: The feed closes readers that are reading](../bugs/CN3-the-feed-closes-readers-that-read.md) |
| [CN6: The feed showed a value that its key never had](../bugs/CN6-the-feed-showed-a-value-that-never-was.md) |
| [FA2, FA4: Promotions with no proof, or with a fence that nobody read](../bugs/FA2-FA4-promotions-with-no-proof-or-no-fence.md) |
| [FA9: Two backups stood in for each other, and `demote` waited](../bugs/FA9-two-backups-stood-in-for-each-other.md) |
| [GK3: A snapshot after a purge waited for a backup of release 0.4.0](../bugs/GK3-a-snapshot-waited-for-an-old-backup.md) |
| [HL1: A take-over relied on a fence that its source had overruled](../bugs/HL1-a-take-over-relied-on-an-overruled-fence.md) |
| [HL2: A standby stalled after two steps back of its source's clocks](../bugs/HL2-a-standby-stalled-after-two-steps-back.md) |
| [HW1, HW3, HW8, HW13. The archive trusted the time of day](../bugs/HW1-HW3-HW8-HW13-the-archive-went-by-the-time-of-day.md) |
| [HW4: A small step back of the clocks lost a switch's writes](../bugs/HW4-a-step-back-lost-a-switchs-writes.md) |
| [JO2: A drain erased log that the archive lacked](../bugs/JO2-a-drain-erased-log-that-the-archive-lacked.md) |
| [JO3: A write node that outlived its site served after a take-over](../bugs/JO3-a-surviving-write-node-served-after-a-take-over.md) |
| [JO4: A salvage opened a standby or a demoted site to writes](../bugs/JO4-a-salvage-opened-a-closed-site.md) |
| [JO5: A key that was renewed at its deadline expired in the archive](../bugs/JO5-a-renewed-key-expired-in-the-archive.md) |
| [K36: A purge left a hole in an archive that lagged](../bugs/K36-a-purge-left-a-hole-in-the-archive.md) |
| [KB4: A standby tore a huge transaction](../bugs/KB4-a-standby-tore-a-huge-transaction.md) |
| [KN2: Two sites took writes after an unplanned promotion](../bugs/KN2-two-sites-took-writes.md) |
| [OT3: `remove` took the last backup of a cluster with an archive](../bugs/OT3-remove-took-the-archives-last-backup.md) |
| [OT5: A copy from images keeps the original's lease](../bugs/OT5-a-copy-from-images-keeps-the-originals-lease.md) |
| [OT6: A second standby follows a replaced site, and looks current](../bugs/OT6-a-second-standby-follows-a-replaced-site-and-looks-current.md) |
| [OU7: A plain restore took an old snapshot, though later seconds existed](../bugs/OU7-a-plain-restore-took-an-old-snapshot.md) |
| [REC5, ARC7: A release dropped log that the archive needed](../bugs/REC5-ARC7-a-release-dropped-log-that-the-archive-needed.md) |
| [RO2: A source shard that was down kept a standby from following the salvaged ones](../bugs/RO2-a-shard-that-was-down-held-salvaged-ones-back.md) |
| [RO3: A take-over by a standby with fewer shards dropped archived writes](../bugs/RO3-a-smaller-standby-dropped-archived-writes.md) |
| [RO4. While a shard lagged, one missing base let the last readable second expire](../bugs/RO4-a-missing-base-let-the-last-second-expire.md) |
| [RO5: A take-over that was refused at once still fenced the source](../bugs/RO5-a-refused-take-over-fenced-the-source.md) |
| [RS1. A standby emptied itself after a hole in the archive](../bugs/RS1-a-standby-emptied-itself-after-a-hole.md) |
| [RS2. A follower skipped writes after its source's clocks were set back](../bugs/RS2-a-follower-changed-chains-unawares.md) |
| [RS3. Two commands that restored the same second mixed two bases](../bugs/RS3-two-restores-mixed-two-bases.md) |
| [RV2: A copy of a cluster wrote into the original's archive](../bugs/RV2-a-copy-wrote-into-the-originals-archive.md) |
| [RV3: `demote` and `promote` succeeded, and writes were lost](../bugs/RV3-a-switch-had-no-proof.md) |
| [SA1: A standby with fewer shards said that it had all that was archived](../bugs/SA1-a-deaf-source-hid-dropped-writes.md) |
| [SA2: A shard that a salvage had emptied kept a late fence back](../bugs/SA2-an-emptied-shard-kept-the-fence-back.md) |
| [SA3: A standby stopped following sound shards if the clocks were set back while another was down](../bugs/SA3-a-shard-that-was-down-hid-a-step-of-the-clocks.md) |
| [SA4: A second mixes shards from before and after the clocks were set back](../bugs/SA4-a-second-mixed-two-times.md) |
| [SA5: A restore that was run again called a salvaged shard whole](../bugs/SA5-a-restore-called-a-salvaged-shard-whole.md) |
| [SA6: A take-over into fewer shards hung in place of its refusal](../bugs/SA6-an-uneven-take-over-hung.md) |
| [SA7: After a salvage, a shard that was never filled read as empty](../bugs/SA7-a-shard-that-was-never-filled-read-as-empty.md) |
| [SB1: A standby shows a large second before its time](../bugs/SB1-a-standby-shows-a-large-second-before-its-time.md) |
| [SO3: A place that had lost its label was claimed by another cluster](../bugs/SO3-a-place-without-its-label-was-claimed.md) |
| [SV4. While a shard lagged, the base of an abandoned chain let the last readable second expire](../bugs/SV4-a-rival-base-let-the-last-second-expire.md) |
| [SW9: a lagging shard left the archive with no second to read](../bugs/SW9-a-lagging-shard-left-no-second-to-read.md) |
| [TB4: Slow readers of a large value stop the feed](../bugs/TB4-slow-readers-of-a-large-value-stop-the-feed.md) |
| [TE1: Nobody stood in for a backup on a thin link](../bugs/TE1-nobody-stood-in-for-a-thin-link.md) |
| [TF2: Two histories in two chains went unnoticed](../bugs/TF2-two-histories-in-two-chains.md) |
| [TF3: Two clusters gave their bases one name](../bugs/TF3-two-clusters-gave-their-bases-one-name.md) |
| [TO1: A backup that woke late set the archive's end back](../bugs/TO1-a-woken-backup-set-the-archive-back.md) |
| [TO10: `snapshot verify` called a vanished place sound](../bugs/TO10-verify-called-a-vanished-place-sound.md) |
| [TO12: A salvaged standby passed for whole](../bugs/TO12-a-salvaged-standby-passed-for-whole.md) |
| [TO13: A slower backup made a hole just after the start](../bugs/TO13-a-slower-backup-made-a-hole.md) |
| [TO2: A failed snapshot turned the archive off](../bugs/TO2-a-failed-snapshot-turned-the-archive-off.md) |
| [TO4: A snapshot that followed a purge kept the erased values](../bugs/TO4-a-snapshot-after-a-purge-keeps-erased-values.md) |
| [TO5: One command left two snapshots](../bugs/TO5-one-command-left-two-snapshots.md) |
| [TO6: A late base named files that a sweep had taken](../bugs/TO6-a-late-base-named-swept-files.md) |
| [UK1: A power cut broke the archive's chains](../bugs/UK1-a-power-cut-broke-the-archives-chains.md) |
| [UK2: Status named a second in an earlier hole](../bugs/UK2-status-named-a-second-in-an-earlier-hole.md) |
| [UO1, UO5, UO7: Switches that followed an earlier promotion](../bugs/UO1-UO5-UO7-switches-that-followed-an-earlier-one.md) |
| [UO2, UO10: The place kept erased data that nothing needed](../bugs/UO2-UO10-the-place-kept-erased-data.md) |
| [UO3, UO4: One request at a time never caught up](../bugs/UO3-UO4-one-request-at-a-time-never-caught-up.md) |
| [UO8: A snapshot of a standby dropped keys](../bugs/UO8-a-snapshot-of-a-standby-dropped-keys.md) |
| [US2. A change of the secret stopped a standby](../bugs/US2-a-new-secret-stopped-a-standby.md) |
| [V24: `snapshot verify` passed over damaged receipts](../bugs/V24-verify-passed-over-damaged-receipts.md) |
| [WIDE1, WIDE9: Each backup read the log of all backups](../bugs/WIDE1-WIDE9-each-backup-read-the-log-of-all.md) |
| [XO1: Hung uploads hid a fence from a source](../bugs/XO1-hung-uploads-hid-a-fence.md) |
| [XO3: A restore filled a lost shard of an open cluster with the old state](../bugs/XO3-a-restore-refilled-a-lost-shard.md) |
| [XO5: While etcd was rebuilt, commands said that the archive was off](../bugs/XO5-a-leader-with-an-empty-etcd-called-the-archive-off.md) |
| [ZA1: A chain that began after the clocks were set back passed for an old one](../bugs/ZA1-a-new-chain-passed-for-old.md) |
| [ZA2: A shard that is down while the clocks leap ahead and back ends the archive's seconds](../bugs/ZA2-a-shard-missed-a-leap-of-the-clocks.md) |
| [ZA3: An unused cluster refused a restore after a salvage that lost nothing](../bugs/ZA3-a-salvaged-unused-cluster-refuses-a-restore.md) |
| [ZU2. The upgrade's steps left the follower out](../bugs/ZU2-the-upgrade-steps-left-the-follower-out.md) |
