# The bugs since 0.2.0

Models that did not write the code found these, by testing real clusters and by reading the project's records (R) and its
manual (K). The other letters say only where a tester was looking. The manual's
[known issues](../../docs/known-issues.md) say what to do about the open ones, and `tests/known` shows them.

## Open

Each page says what was tried, or that nothing was. The [README](../../docs/known-issues.md) has the whole list.

| Id | Page |
|---|---|
| O52 | [A backup whose link is too thin for its files never sheds them](O52-a-thin-backup-keeps-its-files.md) |
| R32, R47 | [A start in debt, and failures that were never explained](R32-R47-a-slow-start-and-failures-never-explained.md) |
| R35, R38, R40 | [What the controller can't do, or can't see](R35-R38-R40-what-the-controller-cannot-do.md) |
| R71 | [The bound for naming a thin link holds on most seeds only](R71-a-thin-link-may-first-pass-for-an-outage.md) |
| R75 | [Random seeds missed some planted faults](R75-faults-that-only-scripts-catch.md) |
| K37 | [A restore can't go on once its second has expired](K37-a-restore-outlasted-its-second.md) |
| V10 | [A frozen node is found late](V9-V10-the-price-of-calm-under-overload.md) |
| KB5 | [Nameless cluster libraries reach nodes](KB5-nameless-libraries-reach-nodes.md) |
| KB8 and others | [Open bugs that were found in the records](KB-open-bugs-from-the-records.md) |
| XC1, REC1 | [Quick hand-offs outran a backup](XC1-quick-hand-offs-outran-a-backup.md) |
| TREE6 | [One crash makes a full cluster unreadable](TREE6-one-crash-makes-a-full-cluster-unreadable.md) |
| TREE7 | [Full holders wait for each other](TREE7-full-holders-wait-for-each-other.md) |
| TREE9 | [Nothing old expires while a merge node is awaited](TREE9-nothing-old-expires-while-a-merge-node-is-awaited.md) |
| CR3 | [Garbage stays beside values that compress well](CR3-garbage-stays-beside-values-that-compress-well.md) |
| TREE4 | [A backup that has fallen behind never catches up under writes](TREE4-a-backup-that-has-fallen-behind-never-catches-up-under-writes.md) |
| REC3 | [New merge nodes leave shards with one copy while a backup is away](REC3-new-merge-nodes-leave-shards-with-one-copy-while-a-backup-is-away.md) |
| TREE2 | [An added merge node gets nothing, and then everything](TREE2-an-added-merge-node-gets-nothing-and-then-everything.md) |
| TREE8 | [A hot shard is chased round the merge nodes](TREE8-a-hot-shard-is-chased-round-the-merge-nodes.md) |
| TREE3 | [A shard that has lost a file stops its neighbours](TREE3-a-shard-that-has-lost-a-file-stops-its-neighbours.md) |
| TREE1 | [Reclaiming large values fills a merge node](TREE1-reclaiming-large-values-fills-a-merge-node.md) |
| TREE5 | [Samples of long keys fill a merge node](TREE5-samples-of-long-keys-fill-a-merge-node.md) |
| CR2 | [Many owners fill a backup with large values](CR2-many-owners-fill-a-backup-with-large-values.md) |
| GATE3 | [Large replies to writes fill a gateway](GATE3-large-replies-to-writes-fill-a-gateway.md) |
| GATE8 | [A short outage closes the pipeline of a nameless client](GATE8-a-short-outage-closes-the-pipeline-of-a-nameless-client.md) |
| GATE10 | [An idle gateway with little memory closes a watch](GATE10-an-idle-gateway-with-little-memory-closes-a-watch.md) |
| GATE13 | [One client's unread replies slow the others' writes](GATE13-one-clients-unread-replies-slow-the-others-writes.md) |
| CN4 | [phpredis hides a refused transaction](CN4-phpredis-hides-a-refused-transaction.md) |
| LOG4 | [A backup gives up a long read of one tag](LOG4-a-backup-gives-up-a-long-read-of-one-tag.md) |
| LOG5 | [Backup reads hide that the lease has run out](LOG5-backup-reads-hide-that-the-lease-has-run-out.md) |
| LOG7 | [A backups-only scan is read on the owners](LOG7-a-backups-only-scan-is-read-on-the-owners.md) |
| LIM2 | [A surge of reads of stored values collapses](LIM2-a-surge-of-reads-of-stored-values-collapses.md) |
| LIM3 | [Status hides refused reads](LIM3-status-hides-refused-reads.md) |
| WIDE2 | [A range waits for owners that have none of its keys](WIDE2-a-range-waits-for-owners-that-have-none-of-its-keys.md) |
| WIDE3 | [A starved node is found down again and again](WIDE3-a-starved-node-is-found-down-again-and-again.md) |
| SEED2 | [A surge after a relief takes owners down](SEED2-a-surge-after-a-relief-takes-owners-down.md) |
| WIDE6 | [Late nodes change the leader](WIDE6-late-nodes-change-the-leader.md) |
| WIDE7 | [Status advises write nodes for a cost that their number causes](WIDE7-status-advises-write-nodes-for-a-cost-that-their-number-causes.md) |
| REC2 | [A wiped disk and one restart stop shards](REC2-a-wiped-disk-and-one-restart-stop-shards.md) |
| OUT7 | [One start on an empty mount point spoils whole disks](OUT7-one-start-on-an-empty-mount-point-spoils-whole-disks.md) |
| OUT3 | [A renewed certificate with no chain is taken](OUT3-a-renewed-certificate-with-no-chain-is-taken.md) |
| OU4 | [A gateway does not start on a volume with a group](OU4-a-gateway-does-not-start-on-a-volume-with-a-group.md) |
| LOG6 | [Scans fail while a shard moves to a new process of 0.5.0](LOG6-scans-fail-while-a-shard-moves-to-a-new-process-of-0-5-0.md) |
| OUT11 | [systemd makes a gateway's folder look new](OUT11-systemd-makes-a-gateways-folder-look-new.md) |
| ARC4 | [A restore never starts while the store limits requests](ARC4-a-restore-never-starts-while-the-store-limits-requests.md) |
| ARC8 | [Bases crowd the log off the link](ARC8-bases-crowd-the-log-off-the-link.md) |
| TOOL3 | [A busy stream starves a filtered one](TOOL3-a-busy-stream-starves-a-filtered-one.md) |
| TOOL6 | [The feed shows gaps where the archive has no hole](TOOL6-the-feed-shows-gaps-where-the-archive-has-no-hole.md) |
| CRQ1 | [A second loss forgets a crash](CRQ1-a-second-loss-forgets-a-crash.md) |

## Fixed in part

The case that first showed each of these no longer does, or only a part of it. Its page says what remains. The bugs of stock libraries remain only for direct clients, and R2, R3 and R7 are now
[assumptions](../../docs/promises.md#what-tercet-assumes).

| Id | Page |
|---|---|
| A1 | [Repeats that the gateway did not recognise](A1-repeats-that-the-gateway-did-not-recognise.md) |
| C1 | [redis-py keeps dialling a dead node](C1-redis-py-keeps-dialling-a-dead-node.md) |
| D7 | [A blanked last write and a lost disk brought an old value back](D7-a-blanked-last-write.md) |
| D8 | [An old image and a lost disk brought old values back](D8-an-old-image-and-a-lost-disk.md) |
| E1 | [One wrong wall clock ended an owner's lease](E1-a-wrong-wall-clock-ended-the-lease.md) |
| GC3 | [go-redis 5 gave a pipeline's late replies to other commands](GC3-go-redis-5-gives-late-replies-to-other-commands.md) |
| GP1 | [An orderly stop of a gateway made libraries write twice](GP1-an-orderly-stop-made-libraries-write-twice.md) |
| GW1 | [ioredis ran a transaction without its watch](GW1-ioredis-ran-a-transaction-without-its-watch.md) |
| H2 | [An orderly stop and one lost disk needed `--accept-loss`](H2-an-orderly-stop-and-a-lost-disk.md) |
| H9 | [A second log member with a full disk stalled its shards](H9-a-full-second-member-stalls-its-shards.md) |
| L1 | [Deleting never freed the only holder of a second zone](L1-deleting-never-freed-a-zones-only-holder.md) |
| O1 | [Nodes that returned after a salvage undid every write made since](O1-old-nodes-outranked-a-salvage.md) |
| O63 | [A salvage waited for good on one broken link, and status blamed lost disks](O63-a-salvage-waited-on-one-broken-link.md) |
| PU2 | [A drained node kept erased data, and nothing said so](PU2-a-drained-node-kept-erased-data.md) |
| R2, R7 | [Copies can share a host or a rack that nobody has named](R2-R7-hosts-and-racks-that-nobody-names.md) |
| R3 | [A node accepted memory as a disk if another device lay in between](R3-volatile-storage-behind-another-device.md) |
| R17, R24, R26, R36 | [Two faults together stop a shard that has lost nothing](R17-R24-R26-R36-two-faults-that-need-an-operator.md) |
| R25 | [On two machines, one death took an accepted loss](R25-two-machines-and-one-death.md) |
| R48, R49, R50 | [The runbook's deployment was open to its network](R48-R49-R50-a-deployment-open-to-its-network.md) |
| R61 | ["Stock clients work unchanged" had more exceptions](R61-more-exceptions-among-stock-clients.md) |
| R67 | [Seeds waited longer after a lost disk than status asked for](R67-seeds-waited-longer-than-status-asked.md) |
| R74 | [`tercet check` missed two planted faults](R74-the-check-missed-two-planted-faults.md) |
| R84 | [Five older tests had never been seen to fail](R84-tests-never-seen-to-fail.md) |
| SC1, SC2 | [A gateway that has lost its folder can miss a crash, or see one that does not concern it](SC1-SC2-what-a-lost-folder-still-costs.md) |
| U2 | [A failover takes a write node's debt past its limit](U2-a-failover-passes-the-debt-limit.md) |
| U3 | [With thousands of shards, a merge node passed the formula for memory](U3-many-shards-pass-the-memory-formula.md) |
| W22 | [A later write passes one that got `-OVERLOADED`](W22-a-write-passes-an-overloaded-one.md) |
| W41 | [A library's default timeout repeated a pipeline that the gateway held](W41-a-default-timeout-repeated-a-pipeline.md) |
| X31 | [A new owner whose reads of the log hung kept its shards, and scans failed](X31-a-new-owner-whose-log-reads-hung.md) |
| FA1 | [Two standbys of one source both opened](FA1-two-standbys-both-opened.md) |
| HW7, HW2, HW12, V13 | [A time in doubt was believed](HW7-HW2-HW12-V13-a-time-in-doubt-was-believed.md) |
| KN4 | [A control plane that remembered nothing guessed (KN4, KN5, KN6)](KN4-a-blank-control-plane-guessed.md) |
| OP6 | [A copy from disk images lost writes that a backup's image had](OP6-a-copy-lost-writes-that-an-image-had.md) |
| TL4 | [A reload undid `CLIENT KILL`](TL4-a-reload-undid-client-kill.md) |
| V5 | [Writes passed refusals (also V6, SU4, SU5 and HI3)](V5-writes-passed-refusals.md) |
| UC5, UC9 | [Deadlines beside a page refused it, and expiry stretched a scan past its limit](UC5-UC9-scans-beside-deadlines.md) |
| memory-limit | [Huge requests took a node past a small container's limit](memory-limit-huge-requests-passed-a-small-container.md) |
| V13 | [Keys expired late once fast clocks were put right](V13-keys-expired-late-after-fast-clocks.md) |
| H5 | [A leader that was cut from some nodes kept its lease](H5-a-cut-off-leader-keeps-its-lease.md) |
| H15 | [A merge node that could take no file kept its shards for ever](H15-a-merge-node-that-could-take-no-file.md) |
| H25, X1 | [A scan never got past many remembered deletions](H25-X1-scans-behind-remembered-deletions.md) |
| OV1 | [The door refuses bulk loads, and backlogs that a gateway should wait out](OV1-the-door-refuses-bulk-loads-and-short-backlogs.md) |
| RB1 | [A rebuild flooded thin links and never finished](RB1-a-rebuild-flooded-thin-links.md) |
| tiny-disks | [Many shards on a tiny disk served no reads after a power cut](tiny-disks-the-reserve-was-too-small-for-the-seals.md) |
| RL2 | [A connection that opened late ran a transaction without its watch](RL2-a-late-connection-forgot-its-lost-watch.md) |
| QC1, QC2 | [`confirm-time` beside nodes of 0.4.0, and on full disks](QC1-QC2-confirm-time-beside-old-nodes-and-full-disks.md) |
| UC1, UC2, UC6, UC7, UC8, UC11, UC12 | [Each node trusted its own boot clock](UC1-UC2-UC6-UC7-UC8-UC11-UC12-a-boot-clock-was-trusted.md) |
| SL2 | [The rest of a `MULTI` ran alone on a connection that opened late](SL2-the-rest-of-a-multi-ran-on-a-late-connection.md) |
| SL3 | [A transaction with no key passed the fence of a lost watch](SL3-a-transaction-with-no-key-passed-a-lost-watch.md) |
| GJ1 | [A nameless client that reads its replies and resets is fenced](GJ1-a-nameless-client-that-resets-is-fenced.md) |
| PR1 to PR5, FN1, FN2 | [The sender's fence refused innocent writes](PR1-PR5-the-fence-refused-innocent-writes.md) |
| ST2 to ST7 | [What the fixes of time left, and what they cost](ST2-ST7-what-the-fixes-of-time-left.md) |
| TF1 | [The feed could miss changes in silence](TF1-silent-misses-of-the-feed.md) |
| FW1, FW2 | [Frameworks that hide a refusal](FW1-FW2-frameworks-that-hide-a-refusal.md) |
| ZA4 | [A step back that begins no era can mix a second, or end the archive's seconds](ZA4-steps-that-begin-no-era.md) |
| KB11 | [Work grew with the square of a shard's files, and all manifests took one turn](KB11-work-grew-with-the-square-of-a-shards-files.md) |
| KB41 | [A swamped node got its shards back before it was named](KB41-a-swamped-node-got-its-shards-back-unnamed.md) |
| QR3 | [A probe quarantines a finished batch](QR3-a-probe-quarantines-a-finished-batch.md) |
| QR6 | [A long remote pipeline passed its refusal](QR6-a-long-remote-pipeline-passed-its-refusal.md) |
| QR10 | [A slow repeat with gaps or small pieces ran twice](QR10-a-slow-repeat-with-gaps-or-small-pieces.md) |
| TE2 | [One dead write node stopped the archive for five minutes after a long outage](TE2-a-dead-node-stopped-the-archive.md) |

## With no page of their own

| Id | Tests or claims that are weaker than they should be |
|---|---|
| R55 | The packaged units have never run under systemd. |
| R58 | This code has met 13 machines, and a backup's largest catch-up was 20 GB. |
| R64 | etcd 3.6 has never been run, nor an upgrade of more than about 100 MiB. |

| Id | Settled otherwise |
|---|---|
| R19, H23, R37, R56 | [Not reproduced](R19-R37-R56-the-speed-work-that-was-set-aside.md). |
| R46 | Not reproduced in 0.2.0: a slow read that loses its tree. |
| R66 | The same loss as [D5](D5-a-replaced-disk-had-the-only-sound-copy.md). |
| R70 | Fixed with R60: the read-back again demands reads from backups that are draining. |
| K1 to K24 | [One table](../contradictions-in-the-manual.md) says how each was settled. |
| R1, R51, R54, R59 | Missing features. Snapshots and `CLIENT LIST` now exist, and a switch to a restored cluster changes the number of shards. Encryption on disk is still missing. |
| R12 | As designed: a plain `SET` clears a version, and a deleted key's version ends after `keep_versions_for`. |

## Fixed

Many of these pages end with a narrower case that is left.

| Id | Page |
|---|---|
| SEED1 | [The simulator's audit read old manifests](SEED1-the-audit-read-old-manifests.md) |
| AR1 | [After a leap of the clock, a past second gave a later state](AR1-a-leap-of-the-clock-gave-a-later-state.md) |
| SA4 | [A second mixed shards from before and after the clocks were set back](SA4-a-second-mixed-two-times.md) |
| UK2 | [Status named a second in an earlier hole](UK2-status-named-a-second-in-an-earlier-hole.md) |
| ZA2 | [A shard that is down while the clocks leap ahead and back ends the archive's seconds](ZA2-a-shard-missed-a-leap-of-the-clocks.md) |
| JO5 | [A key that was renewed at its deadline expired in the archive](JO5-a-renewed-key-expired-in-the-archive.md) |
| SA3 | [A standby stopped following sound shards if the clocks were set back while another was down](SA3-a-shard-that-was-down-hid-a-step-of-the-clocks.md) |
| OU7 | [A plain restore took an old snapshot, though later seconds existed](OU7-a-plain-restore-took-an-old-snapshot.md) |
| AR2 | [An archive with a short log passed as sound, and could not be read at all](AR2-a-short-log-passed-as-sound.md) |
| AR3 | [Retention deleted the present after the clocks were set back](AR3-retention-deleted-the-present.md) |
| C3 | [A resting node-redis client gets errors when a node is stopped in order](C3-node-redis-in-an-orderly-stop.md) |
| C4 | [`EXEC x` left the transaction open](C4-a-refused-exec.md) |
| C5 | [Reads and writes passed each other behind a refusal](C5-reads-and-writes-passed-a-refusal.md) |
| C6 | [Busy node-redis clients get errors from an orderly stop and from `remove`](C6-node-redis-drops-commands-to-a-leaving-node.md) |
| C7 | [When the node itself ends a connection, redis-py applies an answered write again](C7-redis-py-repeats-a-pipeline-that-the-node-ended.md) |
| C8 | [A busy slot that came back got its connection closed](C8-a-busy-slot-got-its-connection-closed.md) |
| SE1, SE3 | [Refusals that outlast their cause](SE1-SE3-refusals-that-outlast-their-cause.md) |
| SE2 | [A kill missed a client in a hand-over](SE2-a-kill-missed-a-client-in-a-hand-over.md) |
| SL7 | [An older etcd opened a controller's metrics again](SL7-an-older-etcd-opened-the-metrics.md) |
| SL8 | [A controller that never knew a node purged past it](SL8-a-stale-leader-purged-past-a-node.md) |
| OU5, US3 | [A rolling replacement that waited for `/health` lost every shard](OU5-a-rolling-replacement-lost-every-shard.md) |
| OU10 | [A bucket with versions kept purged values, and nothing said so](OU10-a-versioned-bucket-kept-purged-values.md) |
| RI1 | [An import took a replica that had lost its primary](RI1-an-import-took-a-stale-replica.md) |
| C9 | [After an outage, a client that filled its link was refused for good](C9-a-full-link-was-refused-for-good.md) |
| C10 | [Stock clients never left an owner that was cut off and replaced](C10-clients-never-left-a-cut-off-owner.md) |
| C11 | [After one outage, redis-py got `-CLUSTERDOWN` for good](C11-redis-py-was-refused-for-good-after-an-outage.md) |
| C12 | [Two write nodes that were cut off sent a client to and fro for good](C12-two-cut-off-nodes-sent-a-client-to-and-fro.md) |
| C14 | [A node that stopped in order cut off a command that came as it closed its log](C14-a-node-exited-under-a-late-command.md) |
| C20 | [After a slot had come back, redis-py's asyncio client failed its calls for good](C20-the-asyncio-client-never-lifted-a-fence.md) |
| C21 | [A Node.js program that was busy for 2 s lost its connection after a resize](C21-a-busy-program-lost-its-connection.md) |
| C22 | [A backup that stopped in order failed redis-py's reads](C22-a-leaving-backup-redirected-while-listed.md) |
| C23 | [Clients that were set up as the manual said could hang, or fail for good](C23-gaps-in-the-advice-for-clients.md) |
| C24 | [After an outage, a redis-py whose calls were large was refused for good](C24-redis-py-with-large-calls-is-refused-for-good.md) |
| C25 | [After an outage, one connection of redis-py's asyncio client was refused for good](C25-a-pool-took-every-ask-elsewhere.md) |
| C31 | [One ignored `-ASK` left a connection with `-MOVED` to a removed node, for good](C31-an-ignored-ask-kept-a-redirect-for-good.md) |
| C32 | [Pipelined scans each waited their own 6 s if a failing read stood between them](C32-reads-between-scans-made-each-wait-again.md) |
| C33 | [A holder that served one hot shard's scans was taken to be short of CPU](C33-a-holder-that-served-scans-was-called-slow.md) |
| C40 | [One ignored `-ASK` made a busy slot stall for 1 s in every 2, for good](C40-later-answers-hid-an-ignored-ask.md) |
| C41 | [After a second resize, every command of a slot failed for up to 30 s](C41-an-ignored-ask-failed-a-slot-after-a-second-resize.md) |
| C42 | [ioredis waited 3 s for each dead owner in turn](C42-the-waits-for-dead-owners-added-up.md) |
| C30 | [redis-py's transactions never leave an owner that has lost its power](C30-transactions-keep-dialling-a-silent-owner.md) |
| C13 | [A busy slot stayed fenced after a resize, and a later kill crashed a program that used ioredis](C13-a-busy-slot-stayed-fenced-and-ioredis-crashed.md) |
| C2 | [ioredis with `enableAutoPipelining` fails writes during a resize](C2-ioredis-automatic-pipelines-in-a-resize.md) |
| D1 | [No shard counted as `zone_exposed` while its log still lay in one zone](D1-no-shard-exposed-while-its-log-lay-in-one-zone.md) |
| D2 | [Status was `Healthy` while a holder was down, so replacing disks in turn lost everything](D2-healthy-with-a-holder-down.md) |
| D3 | [The scrub of deep files read the page cache, and not the disk](D3-the-scrub-read-the-page-cache.md) |
| D4 | [Deep files that were removed under a running node were never missed](D4-removed-files-were-never-missed.md) |
| D5 | [Replacing a disk by the runbook could give up the only sound copy](D5-a-replaced-disk-had-the-only-sound-copy.md) |
| D6 | [Failed syncs of incoming files were told to nobody](D6-disk-errors-were-told-to-nobody.md) |
| D9 | [After a plain salvage over an old image, the last copy was deleted](D9-a-plain-salvage-left-no-mark.md) |
| D10 | [With one of two zones cut off, writes were acknowledged in one zone](D10-writes-acknowledged-in-one-zone.md) |
| D11 | [When every node died at once, old images lost writes with no refusal](D11-no-node-left-to-say-that-the-owner-died.md) |
| D12 | [A blameless owner stayed, though its shards lost their second zone by it](D12-a-blameless-owner-gave-up-a-zone.md) |
| D13 | [A fault of seconds erased the second zone's only copy of the deep files](D13-a-short-fault-erased-a-second-zone.md) |
| D20 | [A disk that was full for 5 s erased the second zone's only tree, if its holder was catching up](D20-a-full-disk-erased-a-stale-last-tree.md) |
| D21 | [Errors that passed during a start made a holder delete its last whole tree](D21-errors-at-a-start-cost-a-holder-its-tree.md) |
| D30 | [A former holder that returned was released, though it had its zone's only copy](D30-a-returning-holder-gave-up-its-zones-copy.md) |
| D31 | [A former holder that returned was released with no verification, and deleted the only sound copy](D31-a-returning-holder-was-released-unverified.md) |
| E2 | [A record that took long to copy was copied again](E2-a-slow-record-was-copied-twice.md) |
| EX1 | [Overdue keys were shown while the time was unknown](EX1-overdue-keys-were-shown-while-the-time-was-unknown.md) |
| EX2, EX3 | [An owner that had been paused set deadlines in the past](EX2-a-paused-owner-set-deadlines-in-the-past.md) |
| EX4 | [A lagging backup showed a key that had expired](EX4-a-lagging-backup-showed-an-expired-key.md) |
| F2 | [A salvage that came too early exited with 0](F2-a-salvage-that-came-too-early-exited-with-0.md) |
| GC1 and GC2 | [Walks that never ended, or ended early](GC1-GC2-walks-that-never-ended-or-ended-early.md) |
| GO1 | [A healthy cluster refused readers of large values, and their neighbours](GO1-readers-of-large-values-were-refused.md) |
| GO2, GO3, GO4 | [Three gaps in a gateway's order](GO2-GO3-GO4-gaps-in-a-gateways-order.md) |
| GP2 | [One gateway served two clusters](GP2-one-gateway-served-two-clusters.md) |
| GP3 | [The ten seconds after a crash ran out before the cluster answered](GP3-the-ten-seconds-ran-out-before-the-cluster-answered.md) |
| GP4 | [A pool repeats a write at a gateway's other process](GP4-a-pool-repeats-a-write-at-the-other-process.md) |
| H1 | [Abandoned epoch proposals piled up until the cluster collapsed](H1-abandoned-proposals-piled-up.md) |
| H3 | [One start on unmounted folders blocked shards for good](H3-a-start-on-unmounted-folders.md) |
| H4 | [A planned move stopped its shard when the leader died](H4-a-planned-move-and-a-dead-leader.md) |
| H6 | [With a dead name server, no broken link came back](H6-a-dead-name-server.md) |
| H7 | [An etcd that took 1.2 s stopped the control plane](H7-a-slow-etcd.md) |
| H8 | [An unread stderr froze the process](H8-an-unread-stderr.md) |
| H10 | [Spare log segments kept a full disk full](H10-spare-segments-keep-a-disk-full.md) |
| H11 | [An old stall made a later move refuse writes](H11-an-old-stall-refused-later-writes.md) |
| H12 | [Memory grows without bound behind a hung disk](H12-memory-grows-behind-a-hung-disk.md) |
| H13 | [Replacing all of a shard's holders stopped its writes and its reads](H13-draining-holders-left-too-early.md) |
| H14 | [A merge disk that debt had filled was never freed by deleting keys](H14-deleting-never-frees-a-full-merge-disk.md) |
| H16 | [A passing read error marked a sound file damaged for good](H16-a-passing-error-condemned-a-file.md) |
| H17 | [A read at a backup whose disk hangs is never answered](H17-a-read-on-a-hung-disk-is-never-answered.md) |
| H18 | [A salvage could not free a shard whose table was cut short on every holder](H18-a-salvage-could-not-free-a-short-table.md) |
| H19 | [A sick backup blocked `remove` for good](H19-a-sick-backup-blocked-remove.md) |
| H20 | [An idle shard with a long manifest logged it again for ever](H20-an-idle-shard-logs-its-manifest-for-ever.md) |
| H21 | [An idle shard kept the space of deleted large values](H21-deleted-large-values-keep-their-space.md) |
| H22 | [Large values passed `merge_bytes_per_second`](H22-large-values-pass-the-merge-cap.md) |
| H24 | [A deep file that could not be opened was never repaired](H24-a-file-that-could-not-be-opened.md) |
| H26 | [A node with no byte free could not start](H26-a-node-with-no-byte-free-cannot-start.md) |
| H27 | [A write node that its own debt had filled could not hand over](H27-a-write-node-filled-by-its-own-debt.md) |
| H28 | [With two members to a log, an old etcd and one lost machine can need an accepted loss](H28-an-old-etcd-and-a-lost-machine.md) |
| H29 | [A follower that was no better kept the challenge from one that reached every node](H29-a-poor-challenger-kept-the-key.md) |
| H30 | [One wrong `--advertise` changed the leader every 7 s](H30-a-wrong-address-changed-the-leader-for-ever.md) |
| H31 | [With two members, a planned change and a dead controller stopped shards](H31-two-members-and-a-quick-witness.md) |
| H32 | [A backup that dropped its tops did not answer for idle shards again](H32-a-backup-that-dropped-its-tops.md) |
| H40 | [A backup with half of its disk free stopped writes](H40-a-half-empty-backup-stopped-writes.md) |
| H41 | [With a full backup, status said that no shard served while reads were answered](H41-status-said-that-no-shard-served.md) |
| H42 | [One shard's full members stopped the other shards of its owner](H42-one-shards-spent-members-stopped-the-others.md) |
| H43 | [Two nearly full members left a log's records to each other](H43-two-members-stood-aside-for-each-other.md) |
| H44 | [A backup on a thin link lost and regained its files again and again](H44-a-backup-on-a-thin-link-got-its-files-again-and-again.md) |
| H45 | [A full disk with no reserve could not free its log](H45-a-full-log-with-no-reserve-freed-nothing.md) |
| H50 | [Status said that shards took deletions while every one was refused](H50-status-promised-deletions.md) |
| I1 | [A host was two machines if only some of its nodes had `--machine`](I1-a-machine-named-on-some-nodes.md) |
| I2 | [A stray space made a second zone](I2-a-stray-space-made-a-zone.md) |
| I3 | [An empty node took the name of one with data](I3-an-empty-node-took-a-name.md) |
| I4 | [A removed node passed for healthy](I4-a-removed-node-passed-for-healthy.md) |
| K4 | [`remove` drained a node into a disk that had no room](K4-a-drain-into-a-full-disk.md) |
| K9, K15, K16, K17, K18, K19, K20, K21, K23, K24 | [Sentences that the program contradicted](K-sentences-that-said-too-much.md) |
| K12 | [`single_copy` was 0 when it mattered most](K12-single-copy-fell-to-zero.md) |
| K13 | [With thousands of shards, scans were refused after an orderly restart](K13-scans-are-refused-while-many-shards-move.md) |
| K22 | [The manual said that TLS covers all of a process's connections](K22-etcd-in-the-clear.md) |
| L2 | [A second zone's only backup never got its shards back if its disk was nearly full](L2-a-nearly-full-backup-never-got-its-shards-back.md) |
| L3 | [`tercet verify` could not pass for a shared disk, and never ended for a stand-in with no room](L3-verify-could-not-pass-or-end.md) |
| M1 | [A shard went on by itself on the word of an image that it had never joined an epoch](M1-an-image-said-that-it-never-joined.md) |
| M2 | [The wait for an absent member was too long after a change of leader, and too short after a second power cut](M2-the-wait-for-an-absent-member.md) |
| M3 | [A second salvage silenced the alarm for writes that the first had lost](M3-a-second-salvage-silenced-the-alarm.md) |
| N1 | [One machine counted as two zones](N1-one-machine-in-two-zones.md) |
| N2 | [A node that was told to start again stayed down](N2-a-node-could-not-start-again.md) |
| N3 | [A gateway kept to a removed node](N3-a-gateway-kept-to-a-removed-node.md) |
| N4 | [A node that stopped in order could drop its last reply](N4-a-last-reply-was-dropped.md) |
| O2 | [A salvage threw away old keys that a surviving holder had whole](O2-a-salvage-dropped-keys-that-a-holder-had.md) |
| O3 | [Status said `Healthy` and "fully copied" while no copy of the files was up](O3-healthy-with-no-holder-up.md) |
| O4 | [Shards that were stuck on their files counted as serving](O4-stuck-shards-counted-as-serving.md) |
| O5 | [One death in the middle of a drain stopped all writes](O5-a-drain-outlived-its-successor.md) |
| O6 | [`remove` took the last merge node if the other died during the drain](O6-remove-took-the-last-merge-node.md) |
| O7 | [`remove` let all files go into one zone](O7-remove-let-all-files-go-into-one-zone.md) |
| O8 | [After the manual's change of authority, no controller could lead once it restarted](O8-a-change-of-authority.md) |
| O9 | [A new controller at a new address shut a running cluster of 0.1.0 out of its etcd](O9-old-nodes-that-did-not-call.md) |
| O10 | [`local down` of a copied folder killed the original cluster](O10-a-copy-of-a-local-cluster.md) |
| O11 | [A node that was off through a salvage under 0.1.0 deleted the only copy after the upgrade](O11-a-salvage-of-the-first-release-left-no-mark.md) |
| O12 | [Folders of 0.1.0 could not rebuild a blank control plane](O12-old-folders-could-not-rebuild-etcd.md) |
| O13 | [A plain salvage that gave nothing up brought old values back](O13-two-members-waived-in-turn.md) |
| O14 | [A change of controllers left the cluster with no failover](O14-nodes-never-learn-of-a-new-controller.md) |
| O15 | [Beside a newer etcd, a salvage dropped a log that three running nodes had](O15-a-salvage-beside-a-newer-etcd-dropped-the-log.md) |
| O16 | [After an old etcd, `remove` let go a node that had joined again](O16-an-old-removal-spoke-for-a-later-process.md) |
| O17 | [A salvage took a slow holder for an empty one](O17-a-salvage-took-a-slow-holder-for-an-empty-one.md) |
| O18 | [`remove` called a folder unneeded whose `set-aside/` was the only copy](O18-remove-ignored-files-set-aside.md) |
| O19 | [With an empty etcd, a new controller shut out a running cluster of 0.1.0](O19-the-guard-and-an-empty-etcd.md) |
| O20 | [A renewal whose chain had expired replaced good certificates](O20-a-renewal-under-an-expired-authority.md) |
| O21 | [Removed nodes rejoined when etcd was rebuilt, so erasing them lost writes](O21-removed-nodes-rejoined-a-rebuilt-etcd.md) |
| O22 | [An old etcd halted a running node whose name had had another role](O22-an-old-etcd-halted-a-node-with-a-reused-name.md) |
| O23 | [A trial restore of a cold copy leaves the original stuck](O23-a-trial-restore-harms-the-original.md) |
| O24 | [Three slips in reading flags](O24-slips-in-reading-flags.md) |
| O25 | [`TercetFileDamaged` missed damage that a start found after an hour away](O25-an-alert-missed-damage-found-at-a-start.md) |
| O26 | [With many shards, a salvage dropped hand-offs that a holder had had for seconds](O26-saved-manifests-lagged-with-many-shards.md) |
| O27 | [After two salvages in a row, a later one dropped a log that a running member had](O27-salvages-ran-ahead-of-the-clock.md) |
| O28 | [Once etcd was lost, the history that a salvage gave up could fork or win](O28-a-forgotten-salvage-lost-to-the-old-history.md) |
| O29 | [With holders on 0.2.0, no salvage frees a shard that lost a large value](O29-a-salvage-beside-holders-of-0.2.0.md) |
| O30 | [After one salvage under a clock past 2109, a returning holder deleted the only copy](O30-a-salvage-under-a-clock-past-2109.md) |
| O31 | [In two zones, the death of one merge node stopped hand-offs for good](O31-a-dead-merge-node-stopped-hand-offs-in-two-zones.md) |
| O32 | [`remove` of a zone's merge node left files in one zone, and reported success](O32-remove-left-files-in-one-zone.md) |
| O33 | [`remove` ignored which zone had the room](O33-remove-ignored-which-zone-had-the-room.md) |
| O34 | [`zone_exposed` was 0 while all write nodes were in one zone](O34-zone-exposed-missed-a-role-in-one-zone.md) |
| O35 | [Edits in etcd started shards empty](O35-edits-in-etcd-started-shards-empty.md) |
| O36 | [A copy whose nodes ran 0.2.0 still reached the original](O36-a-copy-with-nodes-of-0.2.0.md) |
| O37 | [`remove` let the logs' last member in a second zone go](O37-remove-left-the-logs-in-one-zone.md) |
| O40 | [`remove` reported a refusal while the node went on draining](O40-a-drain-reported-as-refused.md) |
| O41 | [A refused removal did not say that a sick node had been left out](O41-a-refusal-hid-a-sick-holder.md) |
| O42 | [After a salvage had given up large values, going back to 0.2.0 stopped the shard's reads](O42-no-way-back-after-a-lost-value.md) |
| O43 | [A copy's nodes of 0.2.0 reached the original once its controller had restarted](O43-a-copy-reached-the-original-after-a-restart.md) |
| O50 | [`TercetBackupLag` stayed silent while backups were cut off from every owner](O50-a-backup-that-heard-no-owner-had-no-lag.md) |
| O51 | [Status said "8 of 8 serve" while no owner could reach a holder](O51-shards-behind-broken-links-counted-as-serving.md) |
| O60 | [A former holder that returned deleted the only copy of the files that its shard was stuck on](O60-a-former-holder-deleted-the-last-copy.md) |
| O61 | [A short silence of etcd cost the leader its assurance](O61-a-silent-etcd-cost-the-leader-its-assurance.md) |
| O62 | [`tercet verify` never ended while another holder's disk was full or hung](O62-verify-never-ended-beside-a-full-disk.md) |
| OV2 | [A write behind WATCH passes one that a gateway's door refused](OV2-a-write-behind-a-watch-passes-a-refusal.md) |
| PU1 | [A purge of a standby never ended](PU1-a-purge-of-a-standby-never-ended.md) |
| Q1 | [A salvage of lost files said that no shard was stuck, and did nothing](Q1-a-salvage-of-lost-files-did-nothing.md) |
| R4 | [One lost value brought hundreds of other keys' old values back](R4-one-lost-value-brought-old-values-back.md) |
| R5 | [A changed byte in a log of 0.1.0 passed for a torn write](R5-a-changed-byte-in-an-old-log.md) |
| R6 | [`tercet bench` destroyed real values that its sample missed](R6-the-bench-overwrote-real-values.md) |
| R8 | [A new node on a rebooted host counted as a second machine beside that host's nodes that were down](R8-a-new-node-on-a-rebooted-host.md) |
| R9 | [A copy of the deep files that was made with hard links changed afterwards](R9-deep-files-with-a-second-link.md) |
| R9 | [A copy of the log made with hard links changed afterwards](R9-hard-links-to-log-segments.md) |
| R10 | [A wrong answer that only the work that was set aside had fixed](R10-the-fix-that-was-set-aside.md) |
| R11 | [An old etcd repeated a salvage, and dropped later writes](R11-an-old-etcd-repeated-a-salvage.md) |
| R13 | [A version was shown past its deadline while the owner was slow](R13-a-version-shown-past-its-deadline.md) |
| R14 | [Stock tools could not count a node's keys](R14-stock-tools-cannot-count-keys.md) |
| R15 | [A removed node came back as `unknown-ID`](R15-a-removed-node-came-back-as-unknown.md) |
| R16 | [The end of a partition gives `-OVERLOADED`](R16-a-partition-is-called-overload.md) |
| R18 | [A full cluster could not delete its way out after a change of leader](R18-a-full-cluster-after-a-change-of-leader.md) |
| R20 | [A node that had joined a forgotten opening kept its records for good](R20-a-member-of-a-forgotten-opening.md) |
| R21 | [A flooded node with one neighbour had no witnesses](R21-a-flooded-node-with-one-neighbour.md) |
| R22 | [A disk that failed one write in five was never named](R22-a-disk-that-failed-some-writes.md) |
| R23 | [On starved cores, running nodes are found down again and again](R23-starved-nodes-are-found-down-again-and-again.md) |
| R27 | [A backup's thin link cost sound write nodes their shards](R27-a-backups-thin-link-is-blamed-on-owners.md) |
| R28 | [One large write over a thin link costs its owner its shards](R28-a-large-write-over-a-thin-link.md) |
| R30 | [Cutting off the leaders' zone stopped shards for 6 to 7 s](R30-cutting-off-the-leaders-zone.md) |
| R31 | [Pipelined scans each waited their own 6 s](R31-pipelined-scans-wait-in-turn.md) |
| R33 | [A full disk had no room to merge a large table](R33-a-full-disk-had-no-room-for-a-table.md) |
| R34 | [Merge nodes filled their disks by standing in for a backup](R34-standing-in-filled-merge-disks.md) |
| R39 | [A roll call asked members that the owner had replaced](R39-a-roll-call-asked-the-old-members.md) |
| R41 | [A healed partition passed for a slow link](R41-a-healed-partition-passes-for-a-slow-link.md) |
| R42 | [A torn first chunk of 0.1.0 counted as damage](R42-a-torn-first-chunk-of-an-old-log.md) |
| R43 | [A container's restart while etcd was lost stopped its host's other nodes](R43-a-container-restart-while-etcd-is-lost.md) |
| R44 | [A hung disk hung a controller that had a new folder](R44-a-controller-synced-on-its-loop.md) |
| R45 | [A node without direct I/O joined, and then stopped](R45-a-node-without-direct-io-joins.md) |
| R52 | [Status needs no password, and is built on the leader's loop](R52-status-needs-no-password.md) |
| R53 | [Clients that stall on their slot map hold up the others](R53-stalled-clients-hold-up-slot-maps.md) |
| R57 | [Cold reads take a holder far past the formula for memory](R57-cold-reads-pass-the-memory-formula.md) |
| R60 | [A refused removal was carried out after etcd went back](R60-a-refused-removal-was-carried-out.md) |
| R62 | [An orderly stop that could not hand over cut its writes off](R62-a-stop-cut-its-writes-off.md) |
| R63 | [The `Bottleneck` line kept changing under steady load](R63-the-bottleneck-line-kept-changing.md) |
| R65 | [The simulator's operator salvaged on status's word alone](R65-the-simulated-operator-believed-status.md) |
| R68 | [No test asserted how long a recovery takes](R68-no-test-asserted-a-time.md) |
| R69 | [No test of real processes checked the syncs](R69-no-real-test-lost-unsynced-writes.md) |
| R72 | [The model of the epoch change left out the hard cases of two members](R72-the-model-left-out-two-members.md) |
| R73, R78 to R81, R83 | [Tests that had been eased after a failure](R73-R78-to-R83-tests-that-had-been-eased.md) |
| R76 | [The simulator's disk was kinder than a real one](R76-the-simulated-disk-was-too-kind.md) |
| R77 | [The test of memory met no fault, and that of overload allowed twice the debt limit](R77-the-tests-of-memory-and-debt-were-lax.md) |
| R82 | [A test of scans under writes had been loosened, and others had a new set-up](R82-a-test-of-holds-had-been-loosened.md) |
| R85 | [Tests skipped themselves, and the run still passed](R85-tests-skipped-themselves.md) |
| R86 | [A node that was removed in a cluster's first minute came back by name](R86-a-removed-founder-came-back.md) |
| RB2 | [A full disk tried only the reclaim that it had no room for](RB2-a-full-disk-tried-only-the-largest-reclaim.md) |
| RB3 | [A write that came before the node's first map entered the wrong shard](RB3-a-write-entered-the-wrong-shard.md) |
| RC1 | [A write with no receipt ran after a later one](RC1-a-write-with-no-receipt-ran-after-a-later-one.md) |
| RK1, RK2 | [Later writes that a rollback can't see](RK1-RK2-later-writes-that-a-rollback-cannot-see.md) |
| RS1 | [A standby emptied itself after a hole in the archive](RS1-a-standby-emptied-itself-after-a-hole.md) |
| RS2 | [A follower skipped writes after its source's clocks were set back](RS2-a-follower-changed-chains-unawares.md) |
| RS3 | [Two commands that restored the same second mixed two bases](RS3-two-restores-mixed-two-bases.md) |
| S1 | [A stranger who kept asking to renegotiate TLS froze the node](S1-tls-records-with-no-data.md) |
| S2 | [A burst of TLS handshakes got a healthy node found down](S2-a-burst-of-handshakes.md) |
| S3 | [A stranger could book all the turns for big commands](S3-strangers-booked-the-big-turns.md) |
| S4 | [One big scan got a healthy node failed over](S4-one-big-scan-gets-a-node-failed-over.md) |
| S5 | [One scan over large deep values took gigabytes on every holder](S5-a-scan-over-large-deep-values.md) |
| S6 | [Conditional writes over large deep values take gigabytes on every holder](S6-conditional-writes-over-large-deep-values.md) |
| S7 | [Pages that waited for a slow reader were charged to no budget](S7-pages-for-a-slow-reader-have-no-budget.md) |
| S8 | [A slow reader that has half-closed loses the end of its reply](S8-a-half-closed-slow-reader-is-cut-off.md) |
| S9 | [Pipelined reads of large values get a false `-CLUSTERDOWN`](S9-large-reads-get-a-false-clusterdown.md) |
| S10 | [A legal page of millions of deep keys was asked for again and again](S10-a-page-that-outgrows-a-peer-frame.md) |
| S11 | [Large reads of one shard used up their node's memory for reads](S11-one-shard-uses-up-the-memory-for-reads.md) |
| S13 | [A hand-off took a long scan's snapshot away](S13-a-hand-off-took-a-long-scans-snapshot.md) |
| S14 | [During an upgrade, a small page was refused as larger than 64 MiB](S14-a-small-page-refused-during-an-upgrade.md) |
| S20 | [A node with few but large requests was taken to be short of CPU](S20-large-requests-passed-for-a-shortage-of-cpu.md) |
| T1 | [A walk that missed keys cut the probe short](T1-a-missed-walk-cut-the-probe-short.md) |
| T2 | [`verify` passed over a damaged file whose install had yet to commit](T2-verify-passed-over-staged-files.md) |
| T3 | [An outage of part of a disk passed for bad sectors, and cost the log](T3-an-outage-of-part-of-a-disk-passed-for-bad-sectors.md) |
| T4 | [A holder that could save no manifest stayed `Healthy`](T4-a-holder-that-could-save-no-manifest.md) |
| TP1 | [A copy of a data folder could start on its original's log](TP1-a-copy-could-take-its-originals-log.md) |
| TP2 | [With many shards, deletions freed a full disk far too late](TP2-many-shards-kept-a-full-disk-full.md) |
| TP3 | [Deletions left a full backup no room for their own merges](TP3-deletions-left-no-room-for-their-merges.md) |
| TF2 | [Two histories in two chains went unnoticed](TF2-two-histories-in-two-chains.md) |
| TF3 | [Two clusters gave their bases one name](TF3-two-clusters-gave-their-bases-one-name.md) |
| U1 | [A backup that restarted under load was called sick, and its files moved](U1-a-restarted-backup-is-called-sick.md) |
| US1 | [A gateway's question waited for a node that had died](US1-a-question-waited-for-a-dead-node.md) |
| US2 | [A change of the secret stopped a standby](US2-a-new-secret-stopped-a-standby.md) |
| US3 | [Rights were wrong at a few edges](US3-rights-at-the-edges.md) |
| V1 | [An owner of 0.2.0 passed for a lost log](V1-going-back-passes-for-a-lost-log.md) |
| W1 | [A pause lifted the fence, and an older pipelined write won](W1-a-pause-lifted-the-fence.md) |
| W2 | [`READONLY LOCAL` went backward after `SCAN`](W2-a-local-read-went-backward-after-scan.md) |
| W3b | [A walk over the backups missed a restarting one's keys](W3b-a-walk-missed-a-restarting-backup.md) |
| W3c | [A walk missed keys when two nodes swapped addresses](W3c-a-walk-across-swapped-addresses.md) |
| W3d | [A walk missed keys when etcd was rebuilt](W3d-a-walk-across-a-rebuilt-etcd.md) |
| W3e | [A walk missed keys when a removed node's address was used again](W3e-a-walk-across-a-reused-address.md) |
| W3f | [`scanIterator` of node-redis missed keys after a kill](W3f-scan-iterator-after-a-kill.md) |
| W3h | [A walk over a half-created cluster missed keys](W3h-a-walk-over-a-half-created-cluster.md) |
| W3i | [A node with an older map than the client's ended a walk without a dead node's keys](W3i-a-node-with-an-old-map-ended-a-walk.md) |
| W3a | [A long walk with `SCAN` missed keys](W3a-a-walk-missed-keys.md) |
| W3g | [`scanIterator` of node-redis missed keys with no fault](W3g-scan-iterator-after-a-removal.md) |
| W4a | [A minority of wrong clocks brought deleted keys back](W4a-a-minority-of-clocks-decided.md) |
| W4b | [A short jump of most clocks brought deleted keys back](W4b-a-jump-of-most-clocks.md) |
| W5 | [A version was forgotten early, by the time that its deletion took](W5-a-slow-commit-shortened-the-time.md) |
| W6 | [A backup forked after a plain salvage](W6-a-backup-forked-after-a-plain-salvage.md) |
| W7 | [A second, empty cluster was created while the old nodes were late](W7-a-second-cluster-on-silence.md) |
| W8 | [`READONLY LOCAL` was stale after a pause that stopped the boot clock](W8-a-pause-that-stopped-the-boot-clock.md) |
| W9b | [One shard's `-CLUSTERDOWN` made redis-py repeat a whole pipeline](W9b-one-shard-made-redis-py-repeat-a-pipeline.md) |
| W10 | [A transaction was refused or not by where its data lay](W10-a-transaction-refused-by-where-its-data-lay.md) |
| W12 | [A fenced connection was closed inside a pipeline, and redis-py counted twice](W12-a-fence-was-closed-inside-a-pipeline.md) |
| W13 | [`-MOVED` behind `-CLUSTERDOWN` let an older write win](W13-a-redirect-passed-an-outage.md) |
| W14 | [A command whose `-ASK` had become void returned behind a later one](W14-a-void-ask-returned-behind-a-later-one.md) |
| W16 | [A cut-off node's detour let a pipeline's older write win](W16-a-detour-let-an-older-write-win.md) |
| W21 | [A node that was cut off closed a pipeline of redis-py in the middle, and it counted twice](W21-a-cut-off-node-closed-inside-a-pipeline.md) |
| W23 | [A kept `-MOVED` went to half of a later pipeline, and an older write won](W23-an-old-redirect-split-a-pipeline.md) |
| W24 | [A node closed ioredis after its fence had lifted, and the next burst's older writes won](W24-ioredis-was-closed-after-its-fence-had-lifted.md) |
| W25 | [A kept reply made redis-py time out, and it counted twice](W25-a-kept-reply-made-redis-py-time-out.md) |
| W32 | [After a plain resize, nodes closed a busy ioredis or node-redis, and older writes won](W32-a-busy-program-was-closed-after-a-resize.md) |
| W40 | [When a write node joins or returns, a `pipeline()` of ioredis can lose its order](W40-a-late-map-scatters-a-pipeline-of-ioredis.md) |
| W31 | [A pipeline of redis-py's asyncio client undoes its own write](W31-the-asyncio-client-repeats-what-gave-nothing.md) |
| W30 | [A `pipeline()` of ioredis lost its order in a failover, and the older write won](W30-ioredis-scatters-a-pipeline-in-a-failover.md) |
| W20 | [After a connection ends, ioredis scatters a burst, and an older write wins](W20-ioredis-scatters-a-burst.md) |
| W18 | [Threads that share a redis-py client split a pipeline, and an older write wins](W18-threads-split-a-pipeline-of-redis-py.md) |
| W17 | [redis-py goes on past a repeat that failed, and an older write can win](W17-redis-py-goes-on-past-a-failed-repeat.md) |
| W15 | [redis-py's asyncio client counts twice in a resize](W15-the-asyncio-client-closes-its-own-connections.md) |
| W11 | [With backup reads, a pipeline does not read its own write](W11-a-split-pipeline-misses-its-own-write.md) |
| W9a | [A pipeline of redis-py sends a write again with retries off](W9a-a-pipeline-repeated-with-retries-off.md) |
| W42 | [redis-py's cluster client sends a transaction again without its watch](W42-redis-py-resends-a-transaction-unwatched.md) |
| WA1 | [A refused `WATCH` was answered with OK](WA1-a-refused-watch-answered-ok.md) |
| WP1 | [Replies of plain GETs escaped a node's limit on replies](WP1-replies-of-gets-escaped-the-limit.md) |
| X2 | [A damaged list of segments hid a lost segment](X2-a-damaged-list-of-segments.md) |
| X3 | [After a plain salvage, a returning owner served dropped values over newer ones](X3-a-returning-owner-served-its-old-top.md) |
| X4 | [Keys deleted under two late clocks of seven forgot their versions](X4-deadlines-set-by-late-clocks.md) |
| X5 | [A restart during a partition handed the time to a minority](X5-a-restart-in-a-partition-lost-the-votes.md) |
| X6 | [A walk over the backups missed keys with the default number of copies](X6-a-walk-missed-two-restarting-backups.md) |
| X7 | [A walk missed keys when etcd came back older](X7-a-walk-across-an-older-etcd.md) |
| X8 | [redis-py 4.3.4 repeated a whole pipeline too](X8-debians-redis-py-repeated-a-pipeline.md) |
| X9 | [A passing lack of descriptors was taken for damage, and stopped the node](X9-no-descriptor-taken-for-damage.md) |
| X10 | [A disk whose reads hung, while its syncs worked, kept every duty](X10-a-disk-whose-reads-hung.md) |
| X11 | [Writes were acknowledged on a log file that had been removed](X11-syncs-of-a-removed-segment.md) |
| X12 | [A write node that could not flush, or a backup that could take no file, kept its duties](X12-a-node-whose-folder-was-removed.md) |
| X13 | [`remove` of a stopped node let the only sound copy go](X13-remove-of-a-stopped-node-did-not-wait-for-verifying.md) |
| X14 | [`verify --without` passed while the spared node had the only copy](X14-verify-passed-a-blank-backup.md) |
| X15 | [A lost log segment was fetched again at one record a second, under `Healthy`](X15-a-lost-segment-came-back-a-record-a-second.md) |
| X16 | [A stall that ended in a failover made the shard's return refuse writes](X16-a-stall-that-ended-in-a-failover.md) |
| X17 | [Holders that were replaced while briefly down were not brought back, and their shard could not be read](X17-whole-former-holders-were-not-brought-back.md) |
| X18 | [Backups answered `MOVED slot :0`](X18-a-redirection-to-no-address.md) |
| X20 | [A restart took a write whose sync had failed for a copy](X20-a-restart-trusted-a-failed-sync.md) |
| X21 | [A log folder that was mounted late passed for the one that it hid](X21-a-log-folder-that-was-mounted-late.md) |
| X22 | [Old images were believed while a holder that knew better was up](X22-a-slow-holder-was-not-waited-for.md) |
| X23 | [Read errors that passed during a start made a node delete its sound log](X23-read-errors-at-a-start-deleted-the-log.md) |
| X25 | [Working leaders made way for a controller that could not lead](X25-the-lead-went-to-a-controller-that-could-not-lead.md) |
| X30 | [A hung write of a table file was never noticed, and writes were refused for good](X30-a-hung-write-of-a-table-went-unnoticed.md) |
| X32 | [A write node whose renames failed was never named](X32-a-write-node-whose-renames-failed.md) |
| X35 | [A log whose reads all failed named no node, and counted as a copy](X35-a-log-whose-reads-all-failed.md) |
| X36 | [A saved manifest with a read error at a start was taken for lost](X36-a-saved-manifest-with-a-read-error.md) |
| X40 | [A starting node refused a read without fencing its slot](X40-a-starting-node-refused-a-read-with-no-fence.md) |
| X41 | [While etcd was rebuilt, two wrong clocks of nine brought deleted keys back](X41-a-short-list-made-a-majority.md) |
| X42 | [After a power cut, a plain salvage makes holders set files aside](X42-a-plain-salvage-sets-files-aside.md) |
| Y1 | [A file whose sync had failed was synced again after a restart, and counted as a copy](Y1-a-failed-sync-was-retried-after-a-restart.md) |
| Y2 | [A node that restarted often never scrubbed its lowest shards](Y2-restarts-put-the-scrub-off.md) |
| Y3 | [A backup with no files counted as a copy](Y3-an-empty-backup-counted-as-a-copy.md) |
| Y4 | [`tercet remove` deleted the only sound copy](Y4-remove-deleted-the-only-sound-copy.md) |
| (none) | [One write node with its own `keep_versions_for` let stale messages in](one-node-forgot-versions.md) |
| AD1 | [Addresses that nobody else could use went unexplained](AD1-addresses-that-nobody-could-use.md) |
| BK1 | [The archive stood still while status called it current](BK1-the-archive-stood-still-under-healthy.md) |
| BK10 | [A second `archive start` cut the retention to a day](BK10-a-second-start-cut-the-retention.md) |
| BK3 | [`restore --at latest` finished an older second](BK3-latest-restored-an-older-second.md) |
| BK5 | [A rolling restart made a hole in an archive in S3](BK5-a-rolling-restart-made-a-hole.md) |
| BK6 | [The archive joined two histories](BK6-the-archive-joined-two-histories.md) |
| BK7 | [An import from Redis moved deadlines](BK7-an-import-moved-deadlines.md) |
| BK8 | [An import dropped rows, and reported none](BK8-an-import-dropped-rows.md) |
| BK9 | [Rewriting the credentials ended the follower](BK9-new-credentials-ended-the-follower.md) |
| CM1 | [One small transaction stopped every write node in turn](CM1-one-transaction-felled-every-write-node.md) |
| CM2 | [A gateway let other machines in as a `nopass` user](CM2-a-gateway-opened-nopass-to-the-network.md) |
| CM3 | [A slip in the users file put a valid password in logs and on `/health`](CM3-a-password-showed-on-the-health-page.md) |
| CM4 | [A removed user went on reading new values](CM4-a-removed-user-went-on-reading.md) |
| CM5 | [A second `WATCH` guarded nothing](CM5-a-second-watch-guarded-nothing.md) |
| CM6 | [An export broke RESP3](CM6-an-export-broke-resp3.md) |
| CM7 | [Wrong passwords at a gateway shut out the right ones](CM7-wrong-passwords-shut-out-right-ones.md) |
| CM8 | [One `CONFIG GET` stalled a gateway, or felled a node](CM8-one-config-get-felled-a-node.md) |
| CO2 | [A full cluster refused writes after all its keys had expired](CO2-expiry-never-freed-a-full-cluster.md) |
| FC1, FC2, FC4, FC6, FC7 | [Gaps in the first fix of the cluster's clock](FC1-FC2-FC4-FC6-FC7-gaps-in-the-first-fix-of-the-clock.md) |
| FL1 | [A missed start lost the load generator's state](FL1-a-missed-start-lost-the-benchs-state.md) |
| GA1 | [A check-and-set loop added twice](GA1-a-check-and-set-loop-added-twice.md) |
| GA2 | [Only the unanswered part was repeated](GA2-only-the-unanswered-part-was-repeated.md) |
| GA3 | [A long pipeline lost its start](GA3-a-long-pipeline-lost-its-start.md) |
| GA4 | [Errors prompted a repeat](GA4-errors-prompted-a-repeat.md) |
| GA5 | [Another pipeline used up the record](GA5-another-pipeline-used-up-the-record.md) |
| GA6 | [A slow pipeline was repeated with no fault](GA6-a-slow-pipeline-was-repeated-with-no-fault.md) |
| GA7 | [`CLIENT KILL` made a library repeat](GA7-client-kill-made-a-library-repeat.md) |
| GA8 | [A stop applied half of a transaction](GA8-a-stop-applied-half-of-a-transaction.md) |
| GA9 | [A heartbeat let a stop drop a watch](GA9-a-heartbeat-let-a-stop-drop-a-watch.md) |
| HI1 | [Each `WATCH` restarted the deadline](HI1-each-watch-restarted-the-deadline.md) |
| HI2 | [A `WATCH` made slots wait for each other](HI2-a-watch-made-slots-wait-for-each-other.md) |
| HW1, HW3, HW8, HW13 | [The archive trusted the time of day](HW1-HW3-HW8-HW13-the-archive-went-by-the-time-of-day.md) |
| HW10 | [Failed syncs of the end mark and the marks went unreported](HW10-failed-syncs-of-the-marks-went-unreported.md) |
| HW4 | [A small step back of the clocks lost a switch's writes](HW4-a-step-back-lost-a-switchs-writes.md) |
| HW5, HW6, HW11 | [Deadlines were set on arrival, and judged by another time](HW5-HW6-HW11-deadlines-were-set-on-arrival.md) |
| HW9 | [With `--wal-dir`, a dead data disk passed for healthy](HW9-a-dead-data-disk-passed-for-healthy.md) |
| KN1 | [A shard went on without the member that had the last copy of a write](KN1-a-shard-went-on-without-the-last-copy.md) |
| KN7 | [A frozen gateway counted twice](KN7-a-frozen-gateway-counted-twice.md) |
| OP1, CO1 | [Lowering `keep_versions_for` ended the versions of keys that had already expired](OP1-CO1-a-lower-setting-ended-versions-of-expired-keys.md) |
| OP2 | [After the loss of etcd, a purge passed over a node that was down](OP2-a-purge-passed-a-forgotten-node.md) |
| OP3 | [The runbook's upgrade from 0.1.0 stopped at version 2](OP3-the-runbook-stopped-at-version-2.md) |
| OP4 | [A controller that started without etcd opened its metrics](OP4-metrics-opened-while-etcd-was-down.md) |
| OP5 | [`tercet local up --set` succeeded without making the setting](OP5-local-up-ignored-a-setting.md) |
| OP7 | [`tercet verify` passed what it had not checked](OP7-verify-passed-what-it-had-not-checked.md) |
| RD1 | [A walk missed keys after a switch to fewer shards](RD1-a-walk-missed-keys-after-a-switch.md) |
| RD2 | [A page of 380 bytes was refused as over 64 MiB](RD2-a-small-page-was-called-too-large.md) |
| RD4 | [A walk over two gateways went round for ever](RD4-a-walk-over-two-gateways-never-ended.md) |
| RD5, RD3, RD6 | [Scans judged deadlines at the wrong moment](RD5-RD3-RD6-scans-and-deadlines.md) |
| RD7 | [Paced scans were refused in a resize](RD7-paced-scans-were-refused-in-a-resize.md) |
| RV1 | [A deposed controller renewed the owners' leases for ever](RV1-a-deposed-leader-renewed-leases.md) |
| RV2 | [A copy of a cluster wrote into the original's archive](RV2-a-copy-wrote-into-the-originals-archive.md) |
| RV3 | [`demote` and `promote` succeeded, and writes were lost](RV3-a-switch-had-no-proof.md) |
| RV4 | [A take-over turned logged-in users into the default user](RV4-a-take-over-changed-who-a-client-was.md) |
| SU1, SU2 | [Gateways and write nodes kept the memory of every burst](SU1-SU2-connections-kept-the-memory-of-a-burst.md) |
| TC1 | [One legal transaction stopped a shard for good (TC1, TC5)](TC1-one-transaction-stopped-a-shard.md) |
| TC2 | [A long scan skipped a key of its snapshot](TC2-a-long-scan-skipped-a-key.md) |
| TC3 | [Pipelines of `DELPREFIX` felled every write node in turn](TC3-pipelined-deletions-felled-every-write-node.md) |
| TC4 | [Pipelines of `PREFIX` felled every write node in turn](TC4-pipelined-scans-felled-every-write-node.md) |
| TL1 | [An old process read behind the new one's writes](TL1-an-old-process-read-behind-the-new-ones-writes.md) |
| TL11 | [Unread replies held up other counts](TL11-unread-replies-held-up-other-counts.md) |
| TL12 | [A switch of sites dropped the guard after a crash](TL12-a-switch-of-sites-dropped-the-guard.md) |
| TL3 | [A user of backups was refused for good](TL3-a-user-of-backups-was-refused-for-good.md) |
| TL5 | [A reload of the gateway started a whole walk over](TL5-a-reload-started-a-walk-over.md) |
| TL6 | [A gateway's threads never learnt the other nodes](TL6-threads-never-learnt-the-other-nodes.md) |
| TO1 | [A backup that woke late set the archive's end back](TO1-a-woken-backup-set-the-archive-back.md) |
| TO10 | [`snapshot verify` called a vanished place sound](TO10-verify-called-a-vanished-place-sound.md) |
| TO12 | [A salvaged standby passed for whole](TO12-a-salvaged-standby-passed-for-whole.md) |
| TO13 | [A slower backup made a hole just after the start](TO13-a-slower-backup-made-a-hole.md) |
| TO14 | [`cluster.sh up` created an empty cluster on hosts with a past](TO14-the-script-created-a-second-cluster.md) |
| TO2 | [A failed snapshot turned the archive off](TO2-a-failed-snapshot-turned-the-archive-off.md) |
| TO5 | [One command left two snapshots](TO5-one-command-left-two-snapshots.md) |
| TO6 | [A late base named files that a sweep had taken](TO6-a-late-base-named-swept-files.md) |
| TO9 | [A finished export went back to the last one in a power cut](TO9-an-export-vanished-in-a-power-cut.md) |
| V17 | [Strangers could add lines to status](V17-strangers-added-gateways-to-status.md) |
| V22 | [A returning member's last half second was set aside with no alarm](V22-the-last-half-second-raised-no-alarm.md) |
| V24 | [`snapshot verify` passed over damaged receipts](V24-verify-passed-over-damaged-receipts.md) |
| F1 | [A folder that is far from the leader never gets to claim its name](F1-a-far-folder-never-gets-to-claim-its-name.md) |
| H60 | [Status says that no shard serves while all do, if they rest on a node that can't read its log](H60-status-counts-no-shard-beside-an-unreadable-log.md) |
| AR4 | [Restarts during an outage of the place make a hole](AR4-restarts-in-an-outage-make-a-hole.md) |
| FK2 | [Many ranges beside a large write in them get nodes found down (FK2, FK3)](FK2-ranges-beside-a-large-write-fell-nodes.md) |
| FK4 | [Withheld log was set aside needlessly, and kept disks full](FK4-withheld-log-was-set-aside-needlessly.md) |
| TO4 | [A snapshot that follows a purge keeps the erased values](TO4-a-snapshot-after-a-purge-keeps-erased-values.md) |
| BK2 | [`snapshot create` gave a snapshot that could not be read](BK2-a-snapshot-that-was-never-readable.md) |
| BK4 | [A missing base passed as sound](BK4-a-missing-base-passed-as-sound.md) |
| FA2, FA4 | [Promotions with no proof, or with a fence that nobody read](FA2-FA4-promotions-with-no-proof-or-no-fence.md) |
| FA9 | [Two backups stood in for each other, and `demote` waited](FA9-two-backups-stood-in-for-each-other.md) |
| FK1 | [After a loss of etcd, a purge no longer named a node that was removed with its data](FK1-a-purge-forgot-a-removed-node.md) |
| OP8, R60, O5 | [A drain was dropped, revived, or could not be called off](OP8-R60-O5-one-rule-for-drain-orders.md) |
| SU3 | [A surge got a sound link named as slow](SU3-a-surge-blamed-a-sound-link.md) |
| UC4, TS1 | [A doubt about the time changed new deadlines, and `confirm-time` could confirm the wrong clocks](UC4-TS1-spans-and-confirmations-in-a-doubt.md) |
| UL1 | [Each reload refused a warned connection again](UL1-a-reload-forgot-a-warning.md) |
| RL6 | [Many open files slow the search for a sender](RL6-many-open-files-slow-the-search-for-a-sender.md) |
| UL2 | [An orderly close passed for a reset](UL2-an-orderly-close-passed-for-a-reset.md) |
| UL4 | [After a cut link, a repeat came before the close](UL4-a-repeat-overtook-a-close-on-a-cut-link.md) |
| UL5, UL7 | [A busy gateway refused innocent writes](UL5-UL7-a-busy-gateway-refused-innocent-writes.md) |
| UL6 | [A frozen earlier process counted twice](UL6-a-frozen-old-process-counted-twice.md) |
| UO1, UO5, UO7 | [Switches that followed an earlier promotion](UO1-UO5-UO7-switches-that-followed-an-earlier-one.md) |
| UO11 | [`tercet upgrade` passed over an old controller](UO11-an-old-controller-passed-for-a-spare.md) |
| UO3, UO4 | [One request at a time never caught up](UO3-UO4-one-request-at-a-time-never-caught-up.md) |
| UO6 | [A repeated flag silently dropped all but its last value](UO6-a-repeated-flag-dropped-a-value.md) |
| UO8 | [A snapshot of a standby dropped keys](UO8-a-snapshot-of-a-standby-dropped-keys.md) |
| UO9 | [The advice of `verify` took a node down](UO9-verifys-advice-took-a-node-down.md) |
| V12 | [With a thousand shards, hand-offs came minutes late](V12-hand-offs-came-late-with-many-shards.md) |
| V16 | [With default settings, memtables took up to 4 GiB](V16-memtables-took-up-to-4-gib.md) |
| V25 | [A machine whose nodes disagreed made a second zone](V25-a-disputed-machine-made-a-second-zone.md) |
| part-files | [`.part` files stayed beside their finished copies](part-files-stayed-beside-their-copies.md) |
| purge-crawled | [A purge crawled on a full disk](purge-crawled-on-a-full-disk.md) |
| scratch-folders | [Scratch folders of killed commands stayed](scratch-folders-of-killed-commands-stayed.md) |
| GR5 | [A move to a `--wal-dir` that was too small cut the log short](GR5-a-move-to-a-small-device-cut-the-log.md) |
| TL10 | [A client that has a thread to itself is never refused](TL10-a-lone-client-is-never-refused.md) |
| UC3 | [The loss of one of two zones can stop the reads that should go on](UC3-the-loss-of-a-zone-stops-reads.md) |
| UL8 | [Scans of one tag, in a surge with a failover, take write nodes to 2 or 3 GiB](UL8-scans-in-a-surge-swell-write-nodes.md) |
| R29 | [A node whose link flapped came back with a clean record](R29-a-flapping-link-kept-a-clean-record.md) |
| X24 | [After a restart, shards waited for a holder that only their proposed owner could not reach](X24-an-owner-that-could-not-reach-a-holder.md) |
| AR5 | [A standby waits for clocks that were set back](AR5-a-standby-waits-for-clocks-that-were-set-back.md) |
| OX1 | [Holders of three times the data refused overwrites half of the time](OX1-small-holders-refused-overwrites.md) |
| UC10 | [A failed move to `--wal-dir` kept values that a purge should erase](UC10-a-failed-move-left-copies-of-the-log.md) |
| UO2, UO10 | [The place kept erased data that nothing needed](UO2-UO10-the-place-kept-erased-data.md) |
| V19 | [A client that had closed its sending side got `-UNCERTAIN` early](V19-a-half-closed-client-got-uncertain-early.md) |
| AR6 | [The first writes after a start counted toward an earlier second](AR6-writes-at-a-start-counted-toward-an-earlier-second.md) |
| BH1 | [A busy heir was made to start its takeover again](BH1-a-busy-heir-was-made-to-start-again.md) |
| CR1 | [A new cluster asked for `confirm-nodes`](CR1-a-new-cluster-asked-for-confirm-nodes.md) |
| GK3 | [A snapshot after a purge waited for a backup of release 0.4.0](GK3-a-snapshot-waited-for-an-old-backup.md) |
| GL2 | [Each salvage that accepted a loss copied the log in `set-aside/` again](GL2-each-salvage-copied-the-log-in-set-aside-again.md) |
| HL1 | [A take-over relied on a fence that its source had overruled](HL1-a-take-over-relied-on-an-overruled-fence.md) |
| HL2 | [A standby stalled after two steps back of its source's clocks](HL2-a-standby-stalled-after-two-steps-back.md) |
| HL3 | [After a stall, status and `salvage` gave an all-clear with no holder answering](HL3-a-false-all-clear-after-a-stall.md) |
| JC1 to JC4, JC7 | [A minority's time won](JC1-JC2-JC3-JC4-JC7-a-minoritys-time-won.md) |
| JC10 | [A node of 0.4.0 took a time from before a stop](JC10-an-old-node-took-a-time-from-before-a-stop.md) |
| JC8 | [A removal never ended if the node could not reach one owner](JC8-a-removal-never-ended-beside-a-broken-link.md) |
| JC9 | [After a crash of all nodes, one broken link left shards stuck](JC9-an-abandoned-proposal-lay-across-a-broken-link.md) |
| JL1, JL3, JL11 | [Replies were taken for read, and repeats ran](JL1-JL3-JL11-replies-were-taken-for-read.md) |
| JL8, JL9, JL12 | [Three kinds of refusal raised no bar](JL8-JL9-JL12-refusals-that-raised-no-bar.md) |
| JO2 | [A drain erased log that the archive lacked](JO2-a-drain-erased-log-that-the-archive-lacked.md) |
| JO3 | [A write node that outlived its site served after a take-over](JO3-a-surviving-write-node-served-after-a-take-over.md) |
| JO4 | [A salvage opened a standby or a demoted site to writes](JO4-a-salvage-opened-a-closed-site.md) |
| K36 | [A purge left a hole in an archive that lagged](K36-a-purge-left-a-hole-in-the-archive.md) |
| LD1 | [One lost input of a lost merge cost all the others](LD1-one-lost-input-cost-all-of-a-merge.md) |
| LD2 | [The members' return set a waiting salvage off](LD2-a-return-set-a-waiting-salvage-off.md) |
| LD4 | [`DBSIZE` at a node left out a shard that arrived during the count](LD4-dbsize-missed-a-shard-that-arrived.md) |
| MA3 | [An import that is resumed loads acknowledged rows again](MA3-a-resumed-import-loads-rows-again.md) |
| MG6 | [A hand-over that ran out of descriptors lost connections, and fenced nobody](MG6-a-hand-over-lost-connections-unfenced.md) |
| ML1 | [A move to `--wal-dir` that had copied nothing held up every purge](ML1-a-move-that-copied-nothing-held-up-every-purge.md) |
| ML2 | [Beside a program that kept filling the disk, a node soon could not start](ML2-a-filler-kept-what-a-start-borrowed.md) |
| NC1 | [A plain salvage gave up commits that a member with a hung disk had](NC1-a-plain-salvage-passed-over-a-member-that-was-up.md) |
| NC2 | [A salvage gave up a former member's log across one broken link](NC2-a-salvage-missed-a-log-across-a-broken-link.md) |
| NC3 | [A backup that the leader reached passed for switched off](NC3-a-running-backup-passed-for-switched-off.md) |
| PG1 | [One slow sample made waiting clients pass for a stream](PG1-one-slow-sample-held-waiting-clients-back.md) |
| SP1 | [A few writes made a long scan of far holders fail](SP1-yielding-made-a-long-scan-fail.md) |
| far-commands | [Commands from far away opened no link](far-commands-opened-no-link.md) |
| leads-on | [Leads on commands, and an empty keyspace](leads-on-commands.md) |
| GJ2 | [A reply from a receipt made a stale backup pass for fresh](GJ2-a-receipt-made-a-backup-fresh.md) |
| GJ3 | [A child that inherited a socket passed for its sender](GJ3-a-child-passed-for-the-sender.md) |
| GJ4 | [A watched transaction with a large reply aborted needlessly](GJ4-a-watched-transaction-aborted-needlessly.md) |
| GJ5 | [A write passed a transaction that a full node had refused](GJ5-a-write-passed-a-transaction-that-a-full-node-refused.md) |
| LD11 | [A member's relayed question ended an epoch that could serve](LD11-a-relayed-question-ended-an-epoch.md) |
| LD12 | [After two plain salvages, a third gave up keys that a holder had](LD12-two-plain-salvages-disowned-a-holder.md) |
| LD13 | [A waiting salvage went ahead though the holders had returned](LD13-a-holders-return-did-not-call-a-salvage-off.md) |
| PL1 | [After a crash, another write hid a lost watch](PL1-after-a-crash-another-write-hid-a-lost-watch.md) |
| PO1 | [A take-over with no admin key fenced the source](PO1-a-refused-take-over-fenced-the-source.md) |
| JC5 | [A plain salvage said that shards go on, and then waited for a hung disk](JC5-a-plain-salvage-waited-for-a-hung-disk.md) |
| JL10 | [A repeat outran the fence of another process](JL10-a-repeat-outran-another-processs-fence.md) |
| JL4, JL5 | [A frozen process of a gateway let repeats run at the next](JL4-JL5-a-frozen-process-let-repeats-run.md) |
| JL6, JL7, JL13 | [The table of fences forgot too much, and too little](JL6-JL7-JL13-the-table-of-fences.md) |
| PC2 | [A read could pass a large write that was in doubt](PC2-a-read-could-pass-a-large-write-in-doubt.md) |
| PL3 | [Commands behind paced scans failed in a failover](PL3-commands-behind-paced-scans-failed-in-a-failover.md) |
| PL4 | [A killed client's held writes ran](PL4-a-killed-clients-held-writes-ran.md) |
| SD1 | [A negative delay passed for a huge one](SD1-a-negative-delay-passed-for-a-huge-one.md) |
| SW9 | [A lagging shard left the archive with no second to read](SW9-a-lagging-shard-left-no-second-to-read.md) |
| PC1 | [Just after a step back of the clocks, a future deadline deletes its key](PC1-a-step-back-deleted-keys-with-future-deadlines.md) |
| GM1 | [After a crash, the late rest of a `MULTI` ran alone](GM1-after-a-crash-the-late-rest-of-a-multi-ran-alone.md) |
| RC2, RC4, ST1 | [Steps back that raised no doubt in time](RC2-RC4-steps-back-that-raised-no-doubt.md) |
| RL1 | [One lone fence made a full table fence everybody](RL1-a-lone-fence-made-a-full-table-fence-everybody.md) |
| RL3 | [A transaction that only read passed the fence of a lost watch](RL3-a-transaction-of-reads-passed-a-lost-watch.md) |
| RL4 | [A gateway's process of 0.4.0 passed for a frozen one](RL4-a-gateway-of-0.4.0-passed-for-a-frozen-one.md) |
| RO1, RC3 | [`tercet salvage` exited with 0 though its shards could not be read](RO1-RC3-a-salvage-succeeded-before-the-files-were-missed.md) |
| RO4 | [While a shard lagged, one missing base let the last readable second expire](RO4-a-missing-base-let-the-last-second-expire.md) |
| VF1 | [`verify` called a whole log behind while a change of epoch was unfinished](VF1-verify-failed-in-an-unfinished-change-of-epoch.md) |
| XO1 | [Hung uploads hid a fence from a source](XO1-hung-uploads-hid-a-fence.md) |
| XO2 | [An export that was cut before its first mark passed for whole](XO2-an-export-that-was-cut-early-passed-for-whole.md) |
| XO4 | [A command with no admin key labelled a place](XO4-a-refused-command-labelled-a-place.md) |
| XO5 | [While etcd was rebuilt, commands said that the archive was off](XO5-a-leader-with-an-empty-etcd-called-the-archive-off.md) |
| JO1 | [An import sent acknowledged rows again](JO1-an-import-sent-acknowledged-rows-again.md) |
| PL2 | [Pipelined paced scans were refused in a resize](PL2-pipelined-paced-scans-were-refused-in-a-resize.md) |
| NL2, NL3 | [A confirmation that most machines missed was undone, or spread a wrong time](NL2-NL3-a-missed-confirmation-was-undone.md) |
| RL5 | [A refused plain write hid a lost watch](RL5-a-refused-plain-write-hid-a-lost-watch.md) |
| RO5 | [A take-over that was refused at once still fenced the source](RO5-a-refused-take-over-fenced-the-source.md) |
| GM2 | [The paced scans of closed connections still ran](GM2-scans-of-closed-connections-were-charged.md) |
| ZA3 | [An unused cluster refused a restore after a salvage that lost nothing](ZA3-a-salvaged-unused-cluster-refuses-a-restore.md) |
| KN2 | [Two sites took writes after an unplanned promotion](KN2-two-sites-took-writes.md) |
| RO3 | [A take-over by a standby with fewer shards dropped archived writes](RO3-a-smaller-standby-dropped-archived-writes.md) |
| XO3 | [A restore filled a lost shard of an open cluster with the old state](XO3-a-restore-refilled-a-lost-shard.md) |
| SA1 | [A standby with fewer shards said that it had all that was archived](SA1-a-deaf-source-hid-dropped-writes.md) |
| SA2 | [A shard that a salvage had emptied kept a late fence back](SA2-an-emptied-shard-kept-the-fence-back.md) |
| SL1 | [A crash forgot a watch that had been handed over](SL1-a-crash-forgot-a-watch-that-had-moved.md) |
| SL4 | [Paced scans at backups outwaited an outage](SL4-paced-scans-at-backups-outwaited-an-outage.md) |
| SL5 | [A client that never rested stayed refused](SL5-a-client-that-never-rested-stayed-refused.md) |
| SL6 | [Pipelined `CONFIG GET`s stalled a gateway](SL6-pipelined-config-gets-stalled-a-gateway.md) |
| SO1, SV2, SV3 | [`tercet salvage` failed on a sound cluster, succeeded on a full one, and was called off by a dry run](SO1-the-exit-code-of-a-salvage.md) |
| SO3 | [A place that had lost its label was claimed by another cluster](SO3-a-place-without-its-label-was-claimed.md) |
| SV1 | [A salvage gave up the files of a holder that had come up meanwhile](SV1-a-salvage-missed-a-holder-that-came-up.md) |
| SV4 | [While a shard lagged, the base of an abandoned chain let the last readable second expire](SV4-a-rival-base-let-the-last-second-expire.md) |
| RO2 | [A source shard that was down kept a standby from following the salvaged ones](RO2-a-shard-that-was-down-held-salvaged-ones-back.md) |
| SA5 | [A restore that was run again called a salvaged shard whole](SA5-a-restore-called-a-salvaged-shard-whole.md) |
| SA6 | [A take-over into fewer shards hung in place of its refusal](SA6-an-uneven-take-over-hung.md) |
| SA7 | [After a salvage, a shard that was never filled read as empty](SA7-a-shard-that-was-never-filled-read-as-empty.md) |
| SA8 | [A frozen owner forgot its receipts as it woke](SA8-a-frozen-owner-forgot-its-receipts.md) |
| TM1 | [After one lost watch, every new connection had a transaction with no key refused](TM1-a-lost-watch-refused-every-heartbeat.md) |
| ZU1 | [The first `tercet upgrade` succeeded while nodes still ran 0.4.0](ZU1-an-early-upgrade-succeeded-and-raised-nothing.md) |
| ZA1 | [A chain that began after the clocks were set back passed for an old one](ZA1-a-new-chain-passed-for-old.md) |
| ZU2 | [The upgrade's steps left the follower out](ZU2-the-upgrade-steps-left-the-follower-out.md) |
| ZC1 | [A direct client's write passed one that was refused for the time](ZC1-a-direct-write-passed-one-refused-for-the-time.md) |
| OU1 | [A gateway's container restarted with a new folder, and repeated writes ran twice](OU1-a-new-folder-hid-a-crash.md) |
| HS1 | [A hot shard can make its owner pass for slow](HS1-a-hot-owner-passes-for-slow.md) |
| ARC1 | [A backlog counted as a stall, so the archive never caught up](ARC1-a-backlog-counted-as-a-stall.md) |
| ARC2 | [A switch was called off before the archive knew](ARC2-a-switch-was-called-off-before-the-archive-knew.md) |
| ARC3 | [Another archive at the same path renewed a lease](ARC3-another-archive-renewed-a-lease.md) |
| ARC5 | [A replaced site passed for the present](ARC5-a-replaced-site-passed-for-the-present.md) |
| ARC6 | [A second of a standby's archive lacked keys that it served](ARC6-a-standbys-archive-dropped-keys.md) |
| BL1 | [A backlog kept its own bars up](BL1-a-backlog-kept-its-own-bars-up.md) |
| CN1 | [A revoked login made redis-py repeat a pipeline](CN1-a-revoked-login-made-redis-py-repeat.md) |
| CN3 | [The feed closes readers that are reading](CN3-the-feed-closes-readers-that-read.md) |
| CN5 | [A count of a million fresh keys of one tag ran out of time](CN5-a-count-of-fresh-keys-ran-out-of-time.md) |
| CN6 | [The feed showed a value that its key never had](CN6-the-feed-showed-a-value-that-never-was.md) |
| CN7 | [A denied MULTI lets its writes run one by one](CN7-a-denied-multi-lets-its-writes-run-one-by-one.md) |
| CR1 | [Pipelined `EXPIRE`s kept whole values that no budget counted](CR1-pipelined-expires-kept-whole-values.md) |
| DM1 | [A demotion gave up while no controller led](DM1-a-demotion-gave-up-while-no-controller-led.md) |
| DP1 | [A late loop passed for a hung disk](DP1-a-late-loop-passed-for-a-hung-disk.md) |
| GATE1 | [A plain SET passes for a versioned one](GATE1-a-plain-set-passes-for-versioned.md) |
| GATE11 | [A reset that only the client got let repeats run](GATE11-a-reset-that-only-the-client-got.md) |
| GATE12 | [A repeated versioned write undid the `SET` behind it](GATE12-a-repeated-versioned-write-undid-a-reset.md) |
| GATE14 | [A stop or reloads forgot a pipeline's writes](GATE14-a-stop-forgot-a-pipelines-writes.md) |
| GATE15 | [A long pipeline's first writes ran twice](GATE15-a-long-pipeline-outlived-its-keys.md) |
| GATE2 | [After one pause of 0.6 s, a long pipeline got `-CLUSTERDOWN` from every move](GATE2-short-pauses-added-up-to-the-deadline.md) |
| GATE4 | [A refused `MULTI` swallowed later commands](GATE4-a-refused-multi-swallowed-later-commands.md) |
| GATE5 | [A stop let the end of a transaction run alone](GATE5-a-stop-tore-a-transaction.md) |
| GATE6 | [A load that closed its sending side got other writes refused](GATE6-a-half-closed-load-refused-the-others.md) |
| GATE7 | [A reset by the network could raise no quarantine](GATE7-a-third-reset-raised-no-quarantine.md) |
| GATE9 | [A killed worker got other keys refused](GATE9-a-killed-worker-refused-other-keys.md) |
| KB1 | [A rollback brings back a key that tercet delete has covered](KB1-a-rollback-revives-an-erased-key.md) |
| KB21 | [A reload made writes younger](KB21-a-reload-made-writes-younger.md) |
| KB4 | [A standby tore a huge transaction](KB4-a-standby-tore-a-huge-transaction.md) |
| KB6 | [A rollback leaves a cleared version cleared](KB6-a-rollback-leaves-a-version-cleared.md) |
| KB7 | [A stutter hid a longer stall](KB7-a-stutter-hid-a-longer-stall.md) |
| LIM1 | [Pipelined reads of one large value stopped every write node in turn](LIM1-reads-of-one-large-value-felled-every-write-node.md) |
| LIM4 | [Cold conditional writes beside many small records stopped every write node in turn](LIM4-lookups-beside-small-records-felled-every-write-node.md) |
| LIM5 | [When a busy tag's owner died, the search for receipts stopped every other write node](LIM5-the-search-for-receipts-felled-the-heirs.md) |
| LIM6 | [A surge was taken for a lost connection](LIM6-a-surge-was-taken-for-a-lost-connection.md) |
| LIM7 | [Short scans of a tag with over 512 fresh keys stopped every write node in turn](LIM7-short-scans-of-a-large-tag-felled-every-write-node.md) |
| LOG1 | [A scan showed a key as absent seconds after its relative expiry began to run](LOG1-a-scan-passed-a-late-relative-expiry.md) |
| LOG2 | [A range deletion that had waited replied 0 and deleted nothing](LOG2-a-range-deletion-that-waited-deleted-nothing.md) |
| LOG3 | [While its owner's time was unknown, a past deadline did not delete its key](LOG3-a-past-deadline-was-stored-while-the-time-was-unknown.md) |
| OT2 | [A rollback trusts the log from when the cluster was a standby](OT2-a-rollback-trusts-a-standbys-log.md) |
| OT3 | [`remove` took the last backup of a cluster with an archive](OT3-remove-took-the-archives-last-backup.md) |
| OT4 | [A row of CSV that has expired deletes the live key](OT4-an-expired-csv-row-deletes-a-key.md) |
| OT5 | [A copy from images keeps the original's lease](OT5-a-copy-from-images-keeps-the-originals-lease.md) |
| OT6 | [A second standby follows a replaced site, and looks current](OT6-a-second-standby-follows-a-replaced-site-and-looks-current.md) |
| OT7 | [At a standby, TTL goes by the clock](OT7-at-a-standby-ttl-goes-by-the-clock.md) |
| OUT1 | [A node that returned with an old users file took shards and let a removed user in](OUT1-a-node-with-old-users-took-shards.md) |
| OUT2 | [A refused demotion closed most shards](OUT2-a-refused-demotion-closed-most-shards.md) |
| OUT4 | [The feed has no probes, and a removed user reads on](OUT4-the-feed-has-no-probes.md) |
| OUT5 | [A disk that was mounted under a running node had its log deleted](OUT5-a-late-mount-destroyed-the-real-logs.md) |
| OUT6 | [A leader that could not write to etcd kept the lead](OUT6-a-leader-that-could-not-write-kept-the-lead.md) |
| QR1 | [A busy ioredis program counted twice](QR1-a-busy-ioredis-program-counted-twice.md) |
| QR2 | [A first write waited for an idle connection](QR2-a-first-write-waited-for-an-idle-connection.md) |
| QR4 | [Late refusals renewed the quarantine](QR4-late-refusals-renewed-the-quarantine.md) |
| QR5 | [A second loss forgets the first](QR5-a-second-loss-forgets-the-first.md) |
| QR7 | [A versioned write passed the doubt of a long call](QR7-a-versioned-write-passed-a-long-calls-doubt.md) |
| QR8 | [A lost `MULTI` hid that a repeat was refused](QR8-a-lost-multi-hid-a-refused-repeat.md) |
| QR9 | [A slow repeat got to its lost writes too late](QR9-a-slow-repeat-got-to-its-lost-writes-too-late.md) |
| QR11 | [An older fence hides a slow repeat from a newer one](QR11-an-older-fence-hides-a-slow-repeat.md) |
| CRQ2 | [A stop did not say that its quarantine had ended](CRQ2-a-stop-did-not-say-that-its-quarantine-had-ended.md) |
| RL7 | [A connection that was being handed over was in no list](RL7-a-connection-in-transit-was-in-no-list.md) |
| STV1 | [A starved cluster serves less than with 0.6.0](STV1-a-starved-cluster-serves-less-than-before.md) |
| REC4 | [Two reloads, or a revocation, widened a quarantine to all users](REC4-reloads-widened-a-quarantine-to-all-users.md) |
| SB1 | [A standby shows a large second before its time](SB1-a-standby-shows-a-large-second-before-its-time.md) |
| SN1 | [A confirmation of the time was never saved](SN1-a-confirmation-was-never-saved.md) |
| TA1 | [Files that nothing compares outvoted the serving nodes](TA1-files-that-nothing-compares-outvoted-the-serving-nodes.md) |
| TA2 | [A held node stayed held under a leader of an earlier release](TA2-a-held-node-stayed-held-under-an-old-leader.md) |
| TA3 | [A leader that could not load the state kept the lead](TA3-a-leader-that-could-not-load-kept-the-lead.md) |
| TA4 | [A node that returned to a new leader was trusted](TA4-a-node-that-returned-to-a-new-leader-was-trusted.md) |
| TA5 | [The first serving node to report vetted itself](TA5-the-first-node-to-report-vetted-itself.md) |
| TA6 | [A slow etcd deposed the only leader that it could have](TA6-a-slow-etcd-deposed-the-leader.md) |
| TB1 | [A repeated import misses its checkpoint](TB1-a-repeated-import-misses-its-checkpoint.md) |
| TB2 | [A sliding expiry hinders a rollback](TB2-a-sliding-expiry-hinders-a-rollback.md) |
| TB3 | [A failed deletion hinders a rollback](TB3-a-failed-deletion-hinders-a-rollback.md) |
| TB4 | [Slow readers of a large value stop the feed](TB4-slow-readers-of-a-large-value-stop-the-feed.md) |
| TOOL1 | [An import makes Redis evict keys, and reports success](TOOL1-an-import-makes-redis-evict.md) |
| TOOL2 | [A rollback leaves a key lost that expires under it](TOOL2-a-rollback-misses-a-key-that-expires.md) |
| TOOL4 | [Later range deletions make a rollback fall behind for good](TOOL4-range-deletions-stall-a-rollback.md) |
| TOOL5 | [A rollback whose user lacks +multi writes with no guard](TOOL5-a-rollback-writes-with-no-guard.md) |
| TOOL7 | [After an unclosed quote, an import does not say how to go on](TOOL7-an-import-does-not-say-how-to-go-on.md) |
| TREE10 | [A merge node that was paused and replaced installed its old output](TREE10-a-replaced-merge-node-installed-its-old-output.md) |
| UK1 | [A power cut broke the archive's chains](UK1-a-power-cut-broke-the-archives-chains.md) |
| VT1 | [With half of the nodes away, a stale mark let an outdated node in](VT1-half-of-the-nodes-away-left-a-stale-mark.md) |
| VT2 | [A new leader released a held node for half a second](VT2-a-new-leader-released-a-held-node.md) |
| WIDE4 | [A zone's return deposed etcd's leader](WIDE4-a-returning-zone-deposed-etcds-leader.md) |
| WIDE5 | [Slow owners prolonged a quarantine](WIDE5-slow-owners-prolonged-a-quarantine.md) |
| WIDE8 | [A returning zone's stale suspicions got live nodes found down](WIDE8-a-returning-zone-accused-live-nodes.md) |
| TE1 | [Nobody stood in for a backup on a thin link](TE1-nobody-stood-in-for-a-thin-link.md) |
| TB5 | [Another user's import misses the checkpoint](TB5-another-user-misses-an-imports-checkpoint.md) |
| KB2 | [A second run of a killed import overwrites later writes](KB2-a-killed-import-is-run-again.md) |
| OT1 | [A rollback brings back a key that a client has since expired](OT1-a-rollback-revives-a-key-that-was-expired.md) |
| V13 | [Clocks that no daemon had synced expired keys early](V13-unsynced-clocks-were-believed.md) |
| LD3 | [A disk with no byte free left the marks and the saved time stale](LD3-a-full-disk-left-the-marks-stale.md) |
| FW3 | [A fault made django-redis count by itself](FW3-a-fault-made-django-redis-count-by-itself.md) |
