# The control plane

These are the [journal](../README.md)'s pages on failure detection, placement, status and admin commands.

## Causes that recur

- Status counted a copy that did not exist: [D2](../bugs/D2-healthy-with-a-holder-down.md),
  [K12](../bugs/K12-single-copy-fell-to-zero.md), [O3](../bugs/O3-healthy-with-no-holder-up.md).
- A restored or emptied etcd was believed: [O16](../bugs/O16-an-old-removal-spoke-for-a-later-process.md),
  [O21](../bugs/O21-removed-nodes-rejoined-a-rebuilt-etcd.md), [O35](../bugs/O35-edits-in-etcd-started-shards-empty.md),
  [W7](../bugs/W7-a-second-cluster-on-silence.md).
- A sound node was blamed for load, or for another's fault:
  [R23](../bugs/R23-starved-nodes-are-found-down-again-and-again.md),
  [R27](../bugs/R27-a-backups-thin-link-is-blamed-on-owners.md), [SU3](../bugs/SU3-a-surge-blamed-a-sound-link.md).
- A broken disk was not noticed, because no probe used the call that failed:
  [X10](../bugs/X10-a-disk-whose-reads-hung.md), [X30](../bugs/X30-a-hung-write-of-a-table-went-unnoticed.md),
  [X32](../bugs/X32-a-write-node-whose-renames-failed.md).
- Two names hid one machine or zone: [I1](../bugs/I1-a-machine-named-on-some-nodes.md),
  [I2](../bugs/I2-a-stray-space-made-a-zone.md), [R8](../bugs/R8-a-new-node-on-a-rebooted-host.md).

<!-- scripts/index_journal.py writes the rest of this page. -->

## Pages

| Page | Kind | State |
|---|---|---|
| [Settings that belong to the cluster](../cluster-settings.md) | decision | current |
| [How many shards a new cluster gets](../default-shards.md) | decision | current |
| [Descriptors and addresses](../descriptors-and-addresses.md) | decision | current |
| [An etcd that takes smaller transactions](../etcd-transaction-size.md) | decision | current |
| [Deciding that a node is down](../failure-detection.md) | decision | current |
| [Handing a top over before a planned move](../hand-off-before-a-move.md) | decision | current |
| [Relieving no more than the others can take](../headroom.md) | decision | current |
| [Keeping a node's peers few](../locality.md) | decision | current |
| [Names and machines](../machines.md) | decision | current |
| [No more serving at format versions 2 and 3](../old-versions.md) | decision | current |
| [One plan and one budget for moves](../one-plan.md) | decision | current |
| [One standby for each owner, and heirs that are any nodes](../one-standby.md) | decision | current |
| [The owners' lease](../owner-lease.md) | decision | current |
| [When a shard may change](../pace.md) | decision | current |
| [Why slots paused](../pauses.md) | decision | current |
| [Placing shards](../placement.md) | decision | current |
| [When the next node may be stopped](../readiness.md) | decision | current |
| [Waiting for a holder that reboots](../reboots.md) | decision | current |
| [Failover, moves and restarts with a thousand shards](../recovery-of-many-shards.md) | decision | current |
| [Relieving a slow node only for harm](../relief.md) | decision | current |
| [Shares that follow capacity](../shares.md) | decision | current |
| [Taking duties from a node that is alive](../sick-nodes.md) | decision | replaced in part by relief.md |
| [Spreading the copies of a lost holder](../spread.md) | decision | current |
| [Eight standbys for each owner](../standbys.md) | decision | superseded |
| [The machine is what is weak, and stolen time says so](../stolen-time.md) | decision | current |
| [What faults and moves cost clients, against the targets](../tails-measured.md) | decision | current |
| [A new leader among 4,000 nodes](../takeover.md) | decision | current |
| [Weak machines, and overloads that pass for faults](../weak-machines.md) | decision | current |
| [Status names why it is not healthy](../why-not-healthy.md) | decision | current |
| [Zones](../zones.md) | decision | current |
| [The control plane](../details/control.md) | reference | as of 016d6a7b |
| [The owners' lease](../details/lease.md) | reference | as of 016d6a7b |
| [Slow and sick nodes](../details/sick-nodes.md) | reference | as of 016d6a7b |
| [Every field of status](../details/status.md) | reference | as of 016d6a7b |
| [Zones](../details/zones.md) | reference | as of 016d6a7b |

## Bugs that are not wholly fixed

| Bug | State |
|---|---|
| [H5. A leader that was cut from some nodes kept its lease](../bugs/H5-a-cut-off-leader-keeps-its-lease.md) | fixed in part |
| [KB41: A swamped node got its shards back before it was named](../bugs/KB41-a-swamped-node-got-its-shards-back-unnamed.md) | fixed in part |
| [A control plane that remembered nothing guessed (KN4, KN5, KN6)](../bugs/KN4-a-blank-control-plane-guessed.md) | fixed in part |
| [LIM3: Status hides refused reads](../bugs/LIM3-status-hides-refused-reads.md) | open |
| [O52. A backup whose link is too thin for its files never sheds them](../bugs/O52-a-thin-backup-keeps-its-files.md) | open |
| [R2, R7. Copies can share a host or a rack that nobody has named](../bugs/R2-R7-hosts-and-racks-that-nobody-names.md) | fixed in part |
| [R3. A node accepted memory as a disk if another device lay in between](../bugs/R3-volatile-storage-behind-another-device.md) | fixed in part |
| [R35, R38, R40. What the controller can't do, or can't see](../bugs/R35-R38-R40-what-the-controller-cannot-do.md) | open |
| [REC3: New merge nodes leave shards with one copy while a backup is away](../bugs/REC3-new-merge-nodes-leave-shards-with-one-copy-while-a-backup-is-away.md) | open |
| [SEED2. A surge after a relief takes owners down](../bugs/SEED2-a-surge-after-a-relief-takes-owners-down.md) | open |
| [TREE2: An added merge node gets nothing, and then everything](../bugs/TREE2-an-added-merge-node-gets-nothing-and-then-everything.md) | open |
| [TREE8: A hot shard is chased round the merge nodes](../bugs/TREE8-a-hot-shard-is-chased-round-the-merge-nodes.md) | open |
| [V9, V10. A third slow node keeps its duties, and a frozen one is found late](../bugs/V9-V10-the-price-of-calm-under-overload.md) | open |
| [WIDE3: A starved node is found down again and again](../bugs/WIDE3-a-starved-node-is-found-down-again-and-again.md) | open |
| [WIDE6: Late nodes change the leader](../bugs/WIDE6-late-nodes-change-the-leader.md) | open |
| [WIDE7: Status advises write nodes for a cost that their number causes](../bugs/WIDE7-status-advises-write-nodes-for-a-cost-that-their-number-causes.md) | open |

## Fixed bugs

| Bug |
|---|
| [Addresses that nobody else could use went unexplained](../bugs/AD1-addresses-that-nobody-could-use.md) |
| [CR1. A new cluster asked for `confirm-nodes`](../bugs/CR1-a-new-cluster-asked-for-confirm-nodes.md) |
| [D1. No shard counted as `zone_exposed` while its log still lay in one zone](../bugs/D1-no-shard-exposed-while-its-log-lay-in-one-zone.md) |
| [D12. A blameless owner stayed, though its shards lost their second zone by it](../bugs/D12-a-blameless-owner-gave-up-a-zone.md) |
| [D2. Status was `Healthy` while a holder was down, so replacing disks in turn lost everything](../bugs/D2-healthy-with-a-holder-down.md) |
| [D5. Replacing a disk by the runbook could give up the only sound copy](../bugs/D5-a-replaced-disk-had-the-only-sound-copy.md) |
| [DP1: A late loop passed for a hung disk](../bugs/DP1-a-late-loop-passed-for-a-hung-disk.md) |
| [F1. A folder that is far from the leader never gets to claim its name](../bugs/F1-a-far-folder-never-gets-to-claim-its-name.md) |
| [F2. A salvage that came too early exited with 0](../bugs/F2-a-salvage-that-came-too-early-exited-with-0.md) |
| [FD2. Tiny files hid a link that drops large packets](../bugs/FD2-tiny-files-hid-a-link-that-drops-large-packets.md) |
| [H13. Replacing all of a shard's holders stopped its writes and its reads](../bugs/H13-draining-holders-left-too-early.md) |
| [H19. A sick backup blocked `remove` for good](../bugs/H19-a-sick-backup-blocked-remove.md) |
| [H29. A follower that was no better kept the challenge from one that reached every node](../bugs/H29-a-poor-challenger-kept-the-key.md) |
| [H30. One wrong `--advertise` changed the leader every 7 s](../bugs/H30-a-wrong-address-changed-the-leader-for-ever.md) |
| [H4. A planned move stopped its shard when the leader died](../bugs/H4-a-planned-move-and-a-dead-leader.md) |
| [H41. With a full backup, status said that no shard served while reads were answered](../bugs/H41-status-said-that-no-shard-served.md) |
| [H44. A backup on a thin link lost and regained its files again and again](../bugs/H44-a-backup-on-a-thin-link-got-its-files-again-and-again.md) |
| [H50. Status said that shards took deletions while every one was refused](../bugs/H50-status-promised-deletions.md) |
| [H6. With a dead name server, no broken link came back](../bugs/H6-a-dead-name-server.md) |
| [H60. Status says that no shard serves while all do, if they rest on a node that can't read its log](../bugs/H60-status-counts-no-shard-beside-an-unreadable-log.md) |
| [H7. An etcd that took 1.2 s stopped the control plane](../bugs/H7-a-slow-etcd.md) |
| [H8. An unread stderr froze the process](../bugs/H8-an-unread-stderr.md) |
| [HL3. After a stall, status and `salvage` gave an all-clear with no holder answering](../bugs/HL3-a-false-all-clear-after-a-stall.md) |
| [HS1. A hot shard can make its owner pass for slow](../bugs/HS1-a-hot-owner-passes-for-slow.md) |
| [I1. A host was two machines if only some of its nodes had `--machine`](../bugs/I1-a-machine-named-on-some-nodes.md) |
| [I2. A stray space made a second zone](../bugs/I2-a-stray-space-made-a-zone.md) |
| [I3. An empty node took the name of one with data](../bugs/I3-an-empty-node-took-a-name.md) |
| [I4. A removed node passed for healthy](../bugs/I4-a-removed-node-passed-for-healthy.md) |
| [JC8. A removal never ended if the node could not reach one owner](../bugs/JC8-a-removal-never-ended-beside-a-broken-link.md) |
| [K12. `single_copy` was 0 when it mattered most](../bugs/K12-single-copy-fell-to-zero.md) |
| [K4. `remove` drained a node into a disk that had no room](../bugs/K4-a-drain-into-a-full-disk.md) |
| [N1. One machine counted as two zones](../bugs/N1-one-machine-in-two-zones.md) |
| [N2. A node that was told to start again stayed down](../bugs/N2-a-node-could-not-start-again.md) |
| [NC3. A backup that the leader reached passed for switched off](../bugs/NC3-a-running-backup-passed-for-switched-off.md) |
| [O12. Folders of 0.1.0 could not rebuild a blank control plane](../bugs/O12-old-folders-could-not-rebuild-etcd.md) |
| [O14. A change of controllers left the cluster with no failover](../bugs/O14-nodes-never-learn-of-a-new-controller.md) |
| [O16. After an old etcd, `remove` let go a node that had joined again](../bugs/O16-an-old-removal-spoke-for-a-later-process.md) |
| [O18. `remove` called a folder unneeded whose `set-aside/` was the only copy](../bugs/O18-remove-ignored-files-set-aside.md) |
| [O19. With an empty etcd, a new controller shut out a running cluster of 0.1.0](../bugs/O19-the-guard-and-an-empty-etcd.md) |
| [O21. Removed nodes rejoined when etcd was rebuilt, so erasing them lost writes](../bugs/O21-removed-nodes-rejoined-a-rebuilt-etcd.md) |
| [O22. An old etcd halted a running node whose name had had another role](../bugs/O22-an-old-etcd-halted-a-node-with-a-reused-name.md) |
| [O23. A trial restore of a cold copy leaves the original stuck](../bugs/O23-a-trial-restore-harms-the-original.md) |
| [O25. `TercetFileDamaged` missed damage that a start found after an hour away](../bugs/O25-an-alert-missed-damage-found-at-a-start.md) |
| [O3. Status said `Healthy` and "fully copied" while no copy of the files was up](../bugs/O3-healthy-with-no-holder-up.md) |
| [O31. In two zones, the death of one merge node stopped hand-offs for good](../bugs/O31-a-dead-merge-node-stopped-hand-offs-in-two-zones.md) |
| [O32. `remove` of a zone's merge node left files in one zone, and reported success](../bugs/O32-remove-left-files-in-one-zone.md) |
| [O33. `remove` ignored which zone had the room](../bugs/O33-remove-ignored-which-zone-had-the-room.md) |
| [O34. `zone_exposed` was 0 while all write nodes were in one zone](../bugs/O34-zone-exposed-missed-a-role-in-one-zone.md) |
| [O35. Edits in etcd started shards empty](../bugs/O35-edits-in-etcd-started-shards-empty.md) |
| [O36. A copy whose nodes ran 0.2.0 still reached the original](../bugs/O36-a-copy-with-nodes-of-0.2.0.md) |
| [O37. `remove` let the logs' last member in a second zone go](../bugs/O37-remove-left-the-logs-in-one-zone.md) |
| [O4. Shards that were stuck on their files counted as serving](../bugs/O4-stuck-shards-counted-as-serving.md) |
| [O40. `remove` reported a refusal while the node went on draining](../bugs/O40-a-drain-reported-as-refused.md) |
| [O41. A refused removal did not say that a sick node had been left out](../bugs/O41-a-refusal-hid-a-sick-holder.md) |
| [O43. A copy's nodes of 0.2.0 reached the original once its controller had restarted](../bugs/O43-a-copy-reached-the-original-after-a-restart.md) |
| [O5. One death in the middle of a drain stopped all writes](../bugs/O5-a-drain-outlived-its-successor.md) |
| [O50. `TercetBackupLag` stayed silent while backups were cut off from every owner](../bugs/O50-a-backup-that-heard-no-owner-had-no-lag.md) |
| [O51. Status said "8 of 8 serve" while no owner could reach a holder](../bugs/O51-shards-behind-broken-links-counted-as-serving.md) |
| [O6. `remove` took the last merge node if the other died during the drain](../bugs/O6-remove-took-the-last-merge-node.md) |
| [O61. A short silence of etcd cost the leader its assurance](../bugs/O61-a-silent-etcd-cost-the-leader-its-assurance.md) |
| [O7. `remove` let all files go into one zone](../bugs/O7-remove-let-all-files-go-into-one-zone.md) |
| [O9. A new controller at a new address shut a running cluster of 0.1.0 out of its etcd](../bugs/O9-old-nodes-that-did-not-call.md) |
| [OP8, R60, O5. A drain was dropped, revived, or could not be called off](../bugs/OP8-R60-O5-one-rule-for-drain-orders.md) |
| [OU5. A rolling replacement that waited for `/health` lost every shard](../bugs/OU5-a-rolling-replacement-lost-every-shard.md) |
| [OUT6: A leader that could not write to etcd kept the lead](../bugs/OUT6-a-leader-that-could-not-write-kept-the-lead.md) |
| [Q1. A salvage of lost files said that no shard was stuck, and did nothing](../bugs/Q1-a-salvage-of-lost-files-did-nothing.md) |
| [R15. A removed node came back as `unknown-ID`](../bugs/R15-a-removed-node-came-back-as-unknown.md) |
| [R16. The end of a partition gives `-OVERLOADED`](../bugs/R16-a-partition-is-called-overload.md) |
| [R21. A flooded node with one neighbour had no witnesses](../bugs/R21-a-flooded-node-with-one-neighbour.md) |
| [R22. A disk that failed one write in five was never named](../bugs/R22-a-disk-that-failed-some-writes.md) |
| [R23. On starved cores, running nodes are found down again and again](../bugs/R23-starved-nodes-are-found-down-again-and-again.md) |
| [R27. A backup's thin link cost sound write nodes their shards](../bugs/R27-a-backups-thin-link-is-blamed-on-owners.md) |
| [R28. One large write over a thin link costs its owner its shards](../bugs/R28-a-large-write-over-a-thin-link.md) |
| [R29. A node whose link flapped came back with a clean record](../bugs/R29-a-flapping-link-kept-a-clean-record.md) |
| [R30. Cutting off the leaders' zone stopped shards for 6 to 7 s](../bugs/R30-cutting-off-the-leaders-zone.md) |
| [R41. A healed partition passed for a slow link](../bugs/R41-a-healed-partition-passes-for-a-slow-link.md) |
| [R43. A container's restart while etcd was lost stopped its host's other nodes](../bugs/R43-a-container-restart-while-etcd-is-lost.md) |
| [R44. A hung disk hung a controller that had a new folder](../bugs/R44-a-controller-synced-on-its-loop.md) |
| [R60. A refused removal was carried out after etcd went back](../bugs/R60-a-refused-removal-was-carried-out.md) |
| [R62. An orderly stop that could not hand over cut its writes off](../bugs/R62-a-stop-cut-its-writes-off.md) |
| [R63. The `Bottleneck` line kept changing under steady load](../bugs/R63-the-bottleneck-line-kept-changing.md) |
| [R8. A new node on a rebooted host counted as a second machine beside that host's nodes that were down](../bugs/R8-a-new-node-on-a-rebooted-host.md) |
| [R86. A node that was removed in a cluster's first minute came back by name](../bugs/R86-a-removed-founder-came-back.md) |
| [RM1. Moves of files filled the holders' disks, and a restart gave one holder most shards](../bugs/RM1-moves-filled-the-holders-disks.md) |
| [RO1, RC3. `tercet salvage` exited with 0 though its shards could not be read](../bugs/RO1-RC3-a-salvage-succeeded-before-the-files-were-missed.md) |
| [A deposed controller renewed the owners' leases for ever](../bugs/RV1-a-deposed-leader-renewed-leases.md) |
| [S20. A node with few but large requests was taken to be short of CPU](../bugs/S20-large-requests-passed-for-a-shortage-of-cpu.md) |
| [SD1. A negative delay passed for a huge one](../bugs/SD1-a-negative-delay-passed-for-a-huge-one.md) |
| [SO1, SV2, SV3. `tercet salvage` failed on a sound cluster, succeeded on a full one, and was called off by a dry run](../bugs/SO1-the-exit-code-of-a-salvage.md) |
| [SU3. A surge got a sound link named as slow](../bugs/SU3-a-surge-blamed-a-sound-link.md) |
| [TA2: A held node stayed held under a leader of an earlier release](../bugs/TA2-a-held-node-stayed-held-under-an-old-leader.md) |
| [TA3: A leader that could not load the state kept the lead](../bugs/TA3-a-leader-that-could-not-load-kept-the-lead.md) |
| [TA6: A slow etcd deposed the only leader that it could have](../bugs/TA6-a-slow-etcd-deposed-the-leader.md) |
| [U1. A backup that restarted under load was called sick, and its files moved](../bugs/U1-a-restarted-backup-is-called-sick.md) |
| [UC3. The loss of one of two zones stopped the reads that should go on](../bugs/UC3-the-loss-of-a-zone-stops-reads.md) |
| [UO11. `tercet upgrade` passed over an old controller](../bugs/UO11-an-old-controller-passed-for-a-spare.md) |
| [V25. A machine whose nodes disagreed made a second zone](../bugs/V25-a-disputed-machine-made-a-second-zone.md) |
| [W7. A second, empty cluster was created while the old nodes were late](../bugs/W7-a-second-cluster-on-silence.md) |
| [WIDE4: A zone's return deposed etcd's leader](../bugs/WIDE4-a-returning-zone-deposed-etcds-leader.md) |
| [WIDE8: A returning zone's stale suspicions got live nodes found down](../bugs/WIDE8-a-returning-zone-accused-live-nodes.md) |
| [X10. A disk whose reads hung, while its syncs worked, kept every duty](../bugs/X10-a-disk-whose-reads-hung.md) |
| [X12. A write node that could not flush, or a backup that could take no file, kept its duties](../bugs/X12-a-node-whose-folder-was-removed.md) |
| [X17. Holders that were replaced while briefly down were not brought back, and their shard could not be read](../bugs/X17-whole-former-holders-were-not-brought-back.md) |
| [X18. Backups answered `MOVED slot :0`](../bugs/X18-a-redirection-to-no-address.md) |
| [X25. Working leaders made way for a controller that could not lead](../bugs/X25-the-lead-went-to-a-controller-that-could-not-lead.md) |
| [X32. A write node whose renames failed was never named](../bugs/X32-a-write-node-whose-renames-failed.md) |
| [X35. A log whose reads all failed named no node, and counted as a copy](../bugs/X35-a-log-whose-reads-all-failed.md) |
| [ZU1. The first `tercet upgrade` succeeded while nodes still ran 0.4.0](../bugs/ZU1-an-early-upgrade-succeeded-and-raised-nothing.md) |
