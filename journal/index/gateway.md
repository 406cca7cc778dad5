# The gateway and clients

These are the [journal](../README.md)'s pages on the Redis protocol, client libraries, and the order and repetition of
writes.

## Causes that recur

- A library sent a write again, and nothing could tell: [W41](../bugs/W41-a-default-timeout-repeated-a-pipeline.md),
  [W9a](../bugs/W9a-a-pipeline-repeated-with-retries-off.md),
  [GA2](../bugs/GA2-only-the-unanswered-part-was-repeated.md),
  [JL1](../bugs/JL1-JL3-JL11-replies-were-taken-for-read.md).
- A later write passed one that had been refused: [W1](../bugs/W1-a-pause-lifted-the-fence.md),
  [W22](../bugs/W22-a-write-passes-an-overloaded-one.md), [JL8](../bugs/JL8-JL9-JL12-refusals-that-raised-no-bar.md),
  [V5](../bugs/V5-writes-passed-refusals.md).
- A library reconnected in the middle of a `WATCH` or `MULTI`:
  [GW1](../bugs/GW1-ioredis-ran-a-transaction-without-its-watch.md),
  [GM1](../bugs/GM1-after-a-crash-the-late-rest-of-a-multi-ran-alone.md),
  [RL2](../bugs/RL2-a-late-connection-forgot-its-lost-watch.md).
- The defence against repeats refused innocent writes: [PR1](../bugs/PR1-PR5-the-fence-refused-innocent-writes.md),
  [RL1](../bugs/RL1-a-lone-fence-made-a-full-table-fence-everybody.md),
  [UL5](../bugs/UL5-UL7-a-busy-gateway-refused-innocent-writes.md).

<!-- scripts/index_journal.py writes the rest of this page. -->

## Pages

| Page | Kind | State |
|---|---|---|
| [A gateway's memory under a large pool](../a-gateways-input.md) | decision | current |
| [How a gateway with a new folder learns of a crash](../a-new-folder.md) | decision | current |
| [Winning back what the marks cost](../cheaper-marks.md) | decision | current |
| [A command is one row and one function](../command-table.md) | decision | current |
| [One look at the doubts for each input](../doubts-in-a-stall.md) | decision | current |
| [Every start of a gateway asks the nodes](../every-start-asks.md) | decision | current |
| [Refusing only what a library could have sent again](../exact-repeats.md) | decision | current |
| [Fencing only what can be repeated](../fence-by-key.md) | decision | replaced by exact-repeats.md |
| [Why thousands of unpipelined connections cost twice Valkey's](../gateway-crowds.md) | decision | current |
| [Idle links rest, and the slot table comes in steps](../gateway-idle-links.md) | decision | current |
| [How a gateway restarts, stops and crashes](../gateway-restart.md) | decision | current |
| [A gateway serves a stream in rounds](../gateway-rounds.md) | decision | current |
| [A gateway takes a pipeline in runs](../gateway-runs.md) | decision | current |
| [A gateway packs pipelines onto few threads](../gateway-threads.md) | decision | current |
| [The gateway's request path](../gateway.md) | decision | current |
| [Huge commands and pipelines](../huge-requests.md) | decision | current |
| [Stock libraries go only through gateways](../libraries-use-gateways.md) | decision | current |
| [Ordering a connection's commands](../pipeline-order.md) | decision | current |
| [Giving every write its true reply](../receipts.md) | decision | current |
| [The sender's fence](../sender-fence.md) | decision | narrowed by fence-by-key.md |
| [A far stream is known by its rate](../streams-by-rate.md) | decision | current |
| [Thin readers stay in the rounds of a far stream](../thin-readers.md) | decision | current |
| [WATCH through a gateway, and through failovers](../watch.md) | decision | current |
| [What clients see of the gateway](../what-clients-see-of-the-gateway.md) | decision | current |
| [Direct clients](../details/direct-clients.md) | reference | as of 016d6a7b |
| [The peer protocol](../details/peer-protocol.md) | reference | as of 016d6a7b |
| [The quarantine of repeated writes](../details/quarantine.md) | reference | as of 016d6a7b |
| [Receipts](../details/receipts.md) | reference | as of 016d6a7b |

## Bugs that are not wholly fixed

| Bug | State |
|---|---|
| [A1. Repeats that the gateway did not recognise](../bugs/A1-repeats-that-the-gateway-did-not-recognise.md) | fixed in part |
| [C1. redis-py keeps dialling a dead node](../bugs/C1-redis-py-keeps-dialling-a-dead-node.md) | fixed in part |
| [CN4: phpredis hides a refused transaction](../bugs/CN4-phpredis-hides-a-refused-transaction.md) | open |
| [CRQ1. A second loss forgets a crash](../bugs/CRQ1-a-second-loss-forgets-a-crash.md) | open |
| [FW1, FW2. Frameworks that hide a refusal](../bugs/FW1-FW2-frameworks-that-hide-a-refusal.md) | fixed in part |
| [GATE10: An idle gateway with little memory closes a watch](../bugs/GATE10-an-idle-gateway-with-little-memory-closes-a-watch.md) | open |
| [GATE13: One client's unread replies slow the others' writes](../bugs/GATE13-one-clients-unread-replies-slow-the-others-writes.md) | open |
| [GATE3: Large replies to writes fill a gateway](../bugs/GATE3-large-replies-to-writes-fill-a-gateway.md) | open |
| [GATE8: A short outage closes the pipeline of a nameless client](../bugs/GATE8-a-short-outage-closes-the-pipeline-of-a-nameless-client.md) | open |
| [GC3. go-redis 5 gave a pipeline's late replies to other commands](../bugs/GC3-go-redis-5-gives-late-replies-to-other-commands.md) | fixed in part |
| [GJ1. A nameless client that reads its replies and resets is fenced](../bugs/GJ1-a-nameless-client-that-resets-is-fenced.md) | fixed in part |
| [GP1. An orderly stop of a gateway made libraries write twice](../bugs/GP1-an-orderly-stop-made-libraries-write-twice.md) | fixed in part |
| [GW1. ioredis ran a transaction without its watch](../bugs/GW1-ioredis-ran-a-transaction-without-its-watch.md) | fixed in part |
| [KB5. Nameless cluster libraries reach nodes](../bugs/KB5-nameless-libraries-reach-nodes.md) | open |
| [LOG5: Backup reads hide that the lease has run out](../bugs/LOG5-backup-reads-hide-that-the-lease-has-run-out.md) | open |
| [OU4: A gateway does not start on a volume with a group](../bugs/OU4-a-gateway-does-not-start-on-a-volume-with-a-group.md) | open |
| [OUT11: systemd makes a gateway's folder look new](../bugs/OUT11-systemd-makes-a-gateways-folder-look-new.md) | open |
| [OV1. The door refuses bulk loads, and backlogs that a gateway should wait out](../bugs/OV1-the-door-refuses-bulk-loads-and-short-backlogs.md) | fixed in part |
| [PR1 to PR5. The sender's fence refused innocent writes, and let one pass a refusal](../bugs/PR1-PR5-the-fence-refused-innocent-writes.md) | fixed in part |
| [QR10. A slow repeat with gaps or small pieces ran twice](../bugs/QR10-a-slow-repeat-with-gaps-or-small-pieces.md) | fixed in part |
| [QR3. A probe quarantines a finished batch](../bugs/QR3-a-probe-quarantines-a-finished-batch.md) | fixed in part |
| [QR6. A long remote pipeline passed its refusal](../bugs/QR6-a-long-remote-pipeline-passed-its-refusal.md) | fixed in part |
| [R61. "Stock clients work unchanged" had more exceptions](../bugs/R61-more-exceptions-among-stock-clients.md) | fixed in part |
| [RL2. A connection that opened late ran a transaction without its watch](../bugs/RL2-a-late-connection-forgot-its-lost-watch.md) | fixed in part |
| [SC1, SC2. A gateway that has lost its folder can miss a crash, or see one that does not concern it](../bugs/SC1-SC2-what-a-lost-folder-still-costs.md) | fixed in part |
| [SL2. The rest of a `MULTI` ran alone on a connection that opened late](../bugs/SL2-the-rest-of-a-multi-ran-on-a-late-connection.md) | fixed in part |
| [SL3. A transaction with no key passed the fence of a lost watch](../bugs/SL3-a-transaction-with-no-key-passed-a-lost-watch.md) | fixed in part |
| [TL4. A reload undid `CLIENT KILL`](../bugs/TL4-a-reload-undid-client-kill.md) | fixed in part |
| [V5. Writes passed refusals (also V6, SU4, SU5 and HI3)](../bugs/V5-writes-passed-refusals.md) | fixed in part |
| [W22. A later write passes one that got `-OVERLOADED`](../bugs/W22-a-write-passes-an-overloaded-one.md) | fixed in part |
| [W41. A library's default timeout repeated a pipeline that the gateway held](../bugs/W41-a-default-timeout-repeated-a-pipeline.md) | fixed in part |

## Fixed bugs

| Bug |
|---|
| [BL1. A backlog kept its own bars up](../bugs/BL1-a-backlog-kept-its-own-bars-up.md) |
| [C10. Stock clients never left an owner that was cut off and replaced](../bugs/C10-clients-never-left-a-cut-off-owner.md) |
| [C11. After one outage, redis-py got `-CLUSTERDOWN` for good](../bugs/C11-redis-py-was-refused-for-good-after-an-outage.md) |
| [C12. Two write nodes that were cut off sent a client to and fro for good](../bugs/C12-two-cut-off-nodes-sent-a-client-to-and-fro.md) |
| [C13. A busy slot stayed fenced after a resize, and a later kill crashed a program that used ioredis](../bugs/C13-a-busy-slot-stayed-fenced-and-ioredis-crashed.md) |
| [C14. A node that stopped in order cut off a command that came as it closed its log](../bugs/C14-a-node-exited-under-a-late-command.md) |
| [C2. ioredis with `enableAutoPipelining` fails writes during a resize](../bugs/C2-ioredis-automatic-pipelines-in-a-resize.md) |
| [C20. After a slot had come back, redis-py's asyncio client failed its calls for good](../bugs/C20-the-asyncio-client-never-lifted-a-fence.md) |
| [C21. A Node.js program that was busy for 2 s lost its connection after a resize](../bugs/C21-a-busy-program-lost-its-connection.md) |
| [C22. A backup that stopped in order failed redis-py's reads](../bugs/C22-a-leaving-backup-redirected-while-listed.md) |
| [C23. Clients that were set up as the manual said could hang, or fail for good](../bugs/C23-gaps-in-the-advice-for-clients.md) |
| [C24. After an outage, a redis-py whose calls were large was refused for good](../bugs/C24-redis-py-with-large-calls-is-refused-for-good.md) |
| [C25. After an outage, one connection of redis-py's asyncio client was refused for good](../bugs/C25-a-pool-took-every-ask-elsewhere.md) |
| [C3. A resting node-redis client gets errors when a node is stopped in order](../bugs/C3-node-redis-in-an-orderly-stop.md) |
| [C30. redis-py's transactions never leave an owner that has lost its power](../bugs/C30-transactions-keep-dialling-a-silent-owner.md) |
| [C31. One ignored `-ASK` left a connection with `-MOVED` to a removed node, for good](../bugs/C31-an-ignored-ask-kept-a-redirect-for-good.md) |
| [C4. `EXEC x` left the transaction open](../bugs/C4-a-refused-exec.md) |
| [C40. One ignored `-ASK` made a busy slot stall for 1 s in every 2, for good](../bugs/C40-later-answers-hid-an-ignored-ask.md) |
| [C41. After a second resize, every command of a slot failed for up to 30 s](../bugs/C41-an-ignored-ask-failed-a-slot-after-a-second-resize.md) |
| [C42. ioredis waited 3 s for each dead owner in turn](../bugs/C42-the-waits-for-dead-owners-added-up.md) |
| [C5. Reads and writes passed each other behind a refusal](../bugs/C5-reads-and-writes-passed-a-refusal.md) |
| [C6. Busy node-redis clients get errors from an orderly stop and from `remove`](../bugs/C6-node-redis-drops-commands-to-a-leaving-node.md) |
| [C7. When the node itself ends a connection, redis-py applies an answered write again](../bugs/C7-redis-py-repeats-a-pipeline-that-the-node-ended.md) |
| [C8. A busy slot that came back got its connection closed](../bugs/C8-a-busy-slot-got-its-connection-closed.md) |
| [C9. After an outage, a client that filled its link was refused for good](../bugs/C9-a-full-link-was-refused-for-good.md) |
| [CM5. A second `WATCH` guarded nothing](../bugs/CM5-a-second-watch-guarded-nothing.md) |
| [CM6. An export broke RESP3](../bugs/CM6-an-export-broke-resp3.md) |
| [CM8. One `CONFIG GET` stalled a gateway, or felled a node](../bugs/CM8-one-config-get-felled-a-node.md) |
| [CN1. A revoked login made redis-py repeat a pipeline](../bugs/CN1-a-revoked-login-made-redis-py-repeat.md) |
| [CRQ2. A stop did not say that its quarantine had ended](../bugs/CRQ2-a-stop-did-not-say-that-its-quarantine-had-ended.md) |
| [FK3. A pipeline from afar or through a proxy lost its start](../bugs/FK3-a-proxied-pipeline-lost-its-start.md) |
| [FW3. A fault made django-redis count by itself](../bugs/FW3-a-fault-made-django-redis-count-by-itself.md) |
| [GA1. A check-and-set loop added twice](../bugs/GA1-a-check-and-set-loop-added-twice.md) |
| [GA2. Only the unanswered part was repeated](../bugs/GA2-only-the-unanswered-part-was-repeated.md) |
| [GA3. A long pipeline lost its start](../bugs/GA3-a-long-pipeline-lost-its-start.md) |
| [GA4. Errors prompted a repeat](../bugs/GA4-errors-prompted-a-repeat.md) |
| [GA5. Another pipeline used up the record](../bugs/GA5-another-pipeline-used-up-the-record.md) |
| [GA6. A slow pipeline was repeated with no fault](../bugs/GA6-a-slow-pipeline-was-repeated-with-no-fault.md) |
| [GA7. `CLIENT KILL` made a library repeat](../bugs/GA7-client-kill-made-a-library-repeat.md) |
| [GA8. A stop applied half of a transaction](../bugs/GA8-a-stop-applied-half-of-a-transaction.md) |
| [GA9. A heartbeat let a stop drop a watch](../bugs/GA9-a-heartbeat-let-a-stop-drop-a-watch.md) |
| [GATE11. A reset that only the client got let repeats run](../bugs/GATE11-a-reset-that-only-the-client-got.md) |
| [GATE12. A repeated versioned write undid the `SET` behind it](../bugs/GATE12-a-repeated-versioned-write-undid-a-reset.md) |
| [GATE14. A stop or reloads forgot a pipeline's writes](../bugs/GATE14-a-stop-forgot-a-pipelines-writes.md) |
| [GATE15. A long pipeline's first writes ran twice](../bugs/GATE15-a-long-pipeline-outlived-its-keys.md) |
| [GATE2: After one pause of 0.6 s, a long pipeline got `-CLUSTERDOWN` from every move](../bugs/GATE2-short-pauses-added-up-to-the-deadline.md) |
| [GATE4. A refused `MULTI` swallowed later commands](../bugs/GATE4-a-refused-multi-swallowed-later-commands.md) |
| [GATE5. A stop let the end of a transaction run alone](../bugs/GATE5-a-stop-tore-a-transaction.md) |
| [GATE6. A load that closed its sending side got other writes refused](../bugs/GATE6-a-half-closed-load-refused-the-others.md) |
| [GATE7. A reset by the network could raise no quarantine](../bugs/GATE7-a-third-reset-raised-no-quarantine.md) |
| [GATE9. A killed worker got other keys refused](../bugs/GATE9-a-killed-worker-refused-other-keys.md) |
| [GJ2. A reply from a receipt made a stale backup pass for fresh](../bugs/GJ2-a-receipt-made-a-backup-fresh.md) |
| [GJ3. A child that inherited a socket passed for its sender](../bugs/GJ3-a-child-passed-for-the-sender.md) |
| [GJ4. A watched transaction with a large reply aborted needlessly](../bugs/GJ4-a-watched-transaction-aborted-needlessly.md) |
| [GJ5. A write passed a transaction that a full node had refused](../bugs/GJ5-a-write-passed-a-transaction-that-a-full-node-refused.md) |
| [GM1. After a crash, the late rest of a `MULTI` ran alone](../bugs/GM1-after-a-crash-the-late-rest-of-a-multi-ran-alone.md) |
| [GO1. A healthy cluster refused readers of large values, and their neighbours](../bugs/GO1-readers-of-large-values-were-refused.md) |
| [GO2, GO3, GO4. Three gaps in a gateway's order](../bugs/GO2-GO3-GO4-gaps-in-a-gateways-order.md) |
| [GP2. One gateway served two clusters](../bugs/GP2-one-gateway-served-two-clusters.md) |
| [GP3. The ten seconds after a crash ran out before the cluster answered](../bugs/GP3-the-ten-seconds-ran-out-before-the-cluster-answered.md) |
| [GP4. A pool repeats a write at a gateway's other process](../bugs/GP4-a-pool-repeats-a-write-at-the-other-process.md) |
| [HI1. Each `WATCH` restarted the deadline](../bugs/HI1-each-watch-restarted-the-deadline.md) |
| [HI2. A `WATCH` made slots wait for each other](../bugs/HI2-a-watch-made-slots-wait-for-each-other.md) |
| [JL1, JL3, JL11. Replies were taken for read, and repeats ran](../bugs/JL1-JL3-JL11-replies-were-taken-for-read.md) |
| [JL10. A repeat outran the fence of another process](../bugs/JL10-a-repeat-outran-another-processs-fence.md) |
| [JL4, JL5. A frozen process of a gateway let repeats run at the next](../bugs/JL4-JL5-a-frozen-process-let-repeats-run.md) |
| [JL6, JL7, JL13. The table of fences forgot too much, and too little](../bugs/JL6-JL7-JL13-the-table-of-fences.md) |
| [JL8, JL9, JL12. Three kinds of refusal raised no bar](../bugs/JL8-JL9-JL12-refusals-that-raised-no-bar.md) |
| [KB21. A reload made writes younger](../bugs/KB21-a-reload-made-writes-younger.md) |
| [KB7. A stutter hid a longer stall](../bugs/KB7-a-stutter-hid-a-longer-stall.md) |
| [KN7. A frozen gateway counted twice](../bugs/KN7-a-frozen-gateway-counted-twice.md) |
| [LIM6. A surge was taken for a lost connection](../bugs/LIM6-a-surge-was-taken-for-a-lost-connection.md) |
| [MG6. A hand-over that ran out of descriptors lost connections, and fenced nobody](../bugs/MG6-a-hand-over-lost-connections-unfenced.md) |
| [N3. A gateway kept to a removed node](../bugs/N3-a-gateway-kept-to-a-removed-node.md) |
| [N4. A node that stopped in order could drop its last reply](../bugs/N4-a-last-reply-was-dropped.md) |
| [OU1. A gateway's container restarted with a new folder, and repeated writes ran twice](../bugs/OU1-a-new-folder-hid-a-crash.md) |
| [OV2. A write behind WATCH passes one that a gateway's door refused](../bugs/OV2-a-write-behind-a-watch-passes-a-refusal.md) |
| [PC2. A read could pass a large write that was in doubt](../bugs/PC2-a-read-could-pass-a-large-write-in-doubt.md) |
| [PL1. After a crash, another write hid a lost watch](../bugs/PL1-after-a-crash-another-write-hid-a-lost-watch.md) |
| [PL4. A killed client's held writes ran](../bugs/PL4-a-killed-clients-held-writes-ran.md) |
| [QR1. A busy ioredis program counted twice](../bugs/QR1-a-busy-ioredis-program-counted-twice.md) |
| [QR11. An older fence hides a slow repeat from a newer one](../bugs/QR11-an-older-fence-hides-a-slow-repeat.md) |
| [QR2. A first write waited for an idle connection](../bugs/QR2-a-first-write-waited-for-an-idle-connection.md) |
| [QR4. Late refusals renewed the quarantine](../bugs/QR4-late-refusals-renewed-the-quarantine.md) |
| [QR5. A second loss forgets the first](../bugs/QR5-a-second-loss-forgets-the-first.md) |
| [QR7. A versioned write passed the doubt of a long call](../bugs/QR7-a-versioned-write-passed-a-long-calls-doubt.md) |
| [QR8. A lost `MULTI` hid that a repeat was refused](../bugs/QR8-a-lost-multi-hid-a-refused-repeat.md) |
| [QR9. A slow repeat got to its lost writes too late](../bugs/QR9-a-slow-repeat-got-to-its-lost-writes-too-late.md) |
| [A write that came before the node's first map entered the wrong shard](../bugs/RB3-a-write-entered-the-wrong-shard.md) |
| [RC1. A write with no receipt ran after a later one](../bugs/RC1-a-write-with-no-receipt-ran-after-a-later-one.md) |
| [REC4. Two reloads, or a revocation, widened a quarantine to all users](../bugs/REC4-reloads-widened-a-quarantine-to-all-users.md) |
| [RL1. One lone fence made a full table fence everybody](../bugs/RL1-a-lone-fence-made-a-full-table-fence-everybody.md) |
| [RL3. A transaction that only read passed the fence of a lost watch](../bugs/RL3-a-transaction-of-reads-passed-a-lost-watch.md) |
| [RL4. A gateway's process of 0.4.0 passed for a frozen one](../bugs/RL4-a-gateway-of-0.4.0-passed-for-a-frozen-one.md) |
| [RL5. A refused plain write hid a lost watch](../bugs/RL5-a-refused-plain-write-hid-a-lost-watch.md) |
| [RL6. Many open files slow the search for a sender](../bugs/RL6-many-open-files-slow-the-search-for-a-sender.md) |
| [RL7. A connection that was being handed over was in no list](../bugs/RL7-a-connection-in-transit-was-in-no-list.md) |
| [S8. A slow reader that has half-closed loses the end of its reply](../bugs/S8-a-half-closed-slow-reader-is-cut-off.md) |
| [SA8: A frozen owner forgot its receipts as it woke](../bugs/SA8-a-frozen-owner-forgot-its-receipts.md) |
| [SE1, SE3. Refusals that outlast their cause](../bugs/SE1-SE3-refusals-that-outlast-their-cause.md) |
| [SE2. A kill missed a client in a hand-over](../bugs/SE2-a-kill-missed-a-client-in-a-hand-over.md) |
| [SL1. A crash forgot a watch that had been handed over](../bugs/SL1-a-crash-forgot-a-watch-that-had-moved.md) |
| [SL5. A client that never rested stayed refused](../bugs/SL5-a-client-that-never-rested-stayed-refused.md) |
| [SL6. Pipelined `CONFIG GET`s stalled a gateway](../bugs/SL6-pipelined-config-gets-stalled-a-gateway.md) |
| [SU1, SU2. Gateways and write nodes kept the memory of every burst](../bugs/SU1-SU2-connections-kept-the-memory-of-a-burst.md) |
| [TL1. An old process read behind the new one's writes](../bugs/TL1-an-old-process-read-behind-the-new-ones-writes.md) |
| [TL10. A client that has a thread to itself is never refused](../bugs/TL10-a-lone-client-is-never-refused.md) |
| [TL12. A switch of sites dropped the guard after a crash](../bugs/TL12-a-switch-of-sites-dropped-the-guard.md) |
| [TL3. A user of backups was refused for good](../bugs/TL3-a-user-of-backups-was-refused-for-good.md) |
| [TL6. A gateway's threads never learnt the other nodes](../bugs/TL6-threads-never-learnt-the-other-nodes.md) |
| [TM1. After one lost watch, every new connection had a transaction with no key refused](../bugs/TM1-a-lost-watch-refused-every-heartbeat.md) |
| [UL1. Each reload refused a warned connection again](../bugs/UL1-a-reload-forgot-a-warning.md) |
| [UL2. An orderly close passed for a reset](../bugs/UL2-an-orderly-close-passed-for-a-reset.md) |
| [UL4. After a cut link, a repeat came before the close](../bugs/UL4-a-repeat-overtook-a-close-on-a-cut-link.md) |
| [UL5, UL7. A busy gateway refused innocent writes](../bugs/UL5-UL7-a-busy-gateway-refused-innocent-writes.md) |
| [UL6. A frozen earlier process counted twice](../bugs/UL6-a-frozen-old-process-counted-twice.md) |
| [US1. A gateway's question waited for a node that had died](../bugs/US1-a-question-waited-for-a-dead-node.md) |
| [V19. A client that had closed its sending side got `-UNCERTAIN` early](../bugs/V19-a-half-closed-client-got-uncertain-early.md) |
| [W1. A pause lifted the fence, and an older pipelined write won](../bugs/W1-a-pause-lifted-the-fence.md) |
| [W10. A transaction was refused or not by where its data lay](../bugs/W10-a-transaction-refused-by-where-its-data-lay.md) |
| [W11. With backup reads, a pipeline does not read its own write](../bugs/W11-a-split-pipeline-misses-its-own-write.md) |
| [W12. A fenced connection was closed inside a pipeline, and redis-py counted twice](../bugs/W12-a-fence-was-closed-inside-a-pipeline.md) |
| [W13. `-MOVED` behind `-CLUSTERDOWN` let an older write win](../bugs/W13-a-redirect-passed-an-outage.md) |
| [W14. A command whose `-ASK` had become void returned behind a later one](../bugs/W14-a-void-ask-returned-behind-a-later-one.md) |
| [W15. redis-py's asyncio client counts twice in a resize](../bugs/W15-the-asyncio-client-closes-its-own-connections.md) |
| [W16. A cut-off node's detour let a pipeline's older write win](../bugs/W16-a-detour-let-an-older-write-win.md) |
| [W17. redis-py goes on past a repeat that failed, and an older write can win](../bugs/W17-redis-py-goes-on-past-a-failed-repeat.md) |
| [W18. Threads that share a redis-py client split a pipeline, and an older write wins](../bugs/W18-threads-split-a-pipeline-of-redis-py.md) |
| [W20. After a connection ends, ioredis scatters a burst, and an older write wins](../bugs/W20-ioredis-scatters-a-burst.md) |
| [W21. A node that was cut off closed a pipeline of redis-py in the middle, and it counted twice](../bugs/W21-a-cut-off-node-closed-inside-a-pipeline.md) |
| [W23. A kept `-MOVED` went to half of a later pipeline, and an older write won](../bugs/W23-an-old-redirect-split-a-pipeline.md) |
| [W24. A node closed ioredis after its fence had lifted, and the next burst's older writes won](../bugs/W24-ioredis-was-closed-after-its-fence-had-lifted.md) |
| [W25. A kept reply made redis-py time out, and it counted twice](../bugs/W25-a-kept-reply-made-redis-py-time-out.md) |
| [W30. A `pipeline()` of ioredis lost its order in a failover, and the older write won](../bugs/W30-ioredis-scatters-a-pipeline-in-a-failover.md) |
| [W31. A pipeline of redis-py's asyncio client undoes its own write](../bugs/W31-the-asyncio-client-repeats-what-gave-nothing.md) |
| [W32. After a plain resize, nodes closed a busy ioredis or node-redis, and older writes won](../bugs/W32-a-busy-program-was-closed-after-a-resize.md) |
| [W40. When a write node joins or returns, a `pipeline()` of ioredis can lose its order](../bugs/W40-a-late-map-scatters-a-pipeline-of-ioredis.md) |
| [redis-py's cluster client sends a transaction again without its watch](../bugs/W42-redis-py-resends-a-transaction-unwatched.md) |
| [W9a. A pipeline of redis-py sends a write again with retries off](../bugs/W9a-a-pipeline-repeated-with-retries-off.md) |
| [W9b. One shard's `-CLUSTERDOWN` made redis-py repeat a whole pipeline](../bugs/W9b-one-shard-made-redis-py-repeat-a-pipeline.md) |
| [WA1. A refused `WATCH` was answered with OK](../bugs/WA1-a-refused-watch-answered-ok.md) |
| [WIDE5. Slow owners prolonged a quarantine](../bugs/WIDE5-slow-owners-prolonged-a-quarantine.md) |
| [X40. A starting node refused a read without fencing its slot](../bugs/X40-a-starting-node-refused-a-read-with-no-fence.md) |
| [X8. redis-py 4.3.4 repeated a whole pipeline too](../bugs/X8-debians-redis-py-repeated-a-pipeline.md) |
| [ZC1. A direct client's write passed one that was refused for the time](../bugs/ZC1-a-direct-write-passed-one-refused-for-the-time.md) |
