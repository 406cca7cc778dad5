# Designs that lost, and trials

Each patch holds code that was tried and not kept. To try one, check out its base commit and run `git apply` on it.
Begin a new patch with a line such as `Base: 016d6a7b. Result: No gain.`, and name it in a page of the journal.

<!-- scripts/index_journal.py writes the rest of this page. -->

## Patches

| Patch | Base | Result | Pages |
|---|---|---|---|
| [a-file-for-each-value](a-file-for-each-value.patch) | 2b83c9dd | A build for benchmarks/many_files.py, with a file for each value and a log of long turns. | [Catching up, verifying and purging at size](../wider-upkeep.md) |
| [admin-key](admin-key.patch) | a7198d5a | Set aside: nodes beside a controller would have had the key too. | [R48, R49, R50. The runbook's deployment was open to its network](../bugs/R48-R49-R50-a-deployment-open-to-its-network.md) |
| [after-0.2.0-speed-work](after-0.2.0-speed-work.patch) | 3ad31f78 | Set aside, and later ported in parts. | [R10. A wrong answer that only the work that was set aside had fixed](../bugs/R10-the-fix-that-was-set-aside.md); [R19, H23, R37, R56. What the speed work's bugs mean for this code](../bugs/R19-R37-R56-the-speed-work-that-was-set-aside.md); [Merges at an even pace](../even-merges.md) |
| [after-0.4.0](after-0.4.0.patch) | 72d5279e | Never passed CI. Its manual was ported. | [The work after 0.4.0 that was set aside](../after-0.4.0.md); [The change feed](../feed.md); [A gateway packs pipelines onto few threads](../gateway-threads.md) |
| [answers-before-a-timeout](answers-before-a-timeout.patch) | 4f5b3c8e | Helps only libraries that give their name and keep their default timeout. | [GO2, GO3, GO4. Three gaps in a gateway's order](../bugs/GO2-GO3-GO4-gaps-in-a-gateways-order.md); [W41. A library's default timeout repeated a pipeline that the gateway held](../bugs/W41-a-default-timeout-repeated-a-pipeline.md) |
| [backup-reads-ride-on-owners](backup-reads-ride-on-owners.patch) | b1e1cf5e | A third fewer packets from backups, whose clients then read on the owners. | [Thin readers stay in the rounds of a far stream](../thin-readers.md) |
| [backup-votes-first](backup-votes-first.patch) | 5781591 | A trial for shorter pauses. Not kept. | [Why slots paused](../pauses.md) |
| [beats-by-environment](beats-by-environment.patch) | 6acc4d9a | Switches for trials of batching. | [What packets cost in the rollout mix](../packets.md) |
| [beats-by-file](beats-by-file.patch) |  |  | [What a wide cluster pays for its beats](../wide-clusters.md) |
| [buffered-log](buffered-log.patch) | c670876 | Lost to direct writes. | [Disk and network: how to issue I/O, and what to compress](../disk-and-network.md) |
| [chains-old-unless-they-fell](chains-old-unless-they-fell.patch) | b6031243 | Fixed one case, and caused a worse one. | [SA4: A second mixes shards from before and after the clocks were set back](../bugs/SA4-a-second-mixed-two-times.md) |
| [check-of-0.2.0](check-of-0.2.0.patch) | 6bc75c6 | The programs of that check. | [The check of 0.2.0's promises](../check-of-0.2.0.md) |
| [count-waiting-input](count-waiting-input.patch) | 8f8a3f9e | A guess at a refusal that we could not reproduce. | [Making a wide cluster's cost follow its load](../width.md) |
| [deadest-first](deadest-first.patch) | f571137c | The earlier order of reclaiming, which wrote more. | [What overwrites of large values cost](../large-values.md) |
| [direct-deep-writes](direct-deep-writes.patch) | b4112bf7 | Cheaper in a small test, and dearer in a cluster. | [What overwrites of large values cost](../large-values.md) |
| [direct-writers-at-the-beat](direct-writers-at-the-beat.patch) | 6acc4d9a | Saved a few percent of CPU, and cost 1 to 3 ms. | [What packets cost in the rollout mix](../packets.md) |
| [every-offer-lacks-room](every-offer-lacks-room.patch) | aa29f936 | Forces a rare path. The checker found nothing. | [H14. A merge disk that debt had filled was never freed by deleting keys](../bugs/H14-deleting-never-frees-a-full-merge-disk.md) |
| [expand-on-read-workers](expand-on-read-workers.patch) | 628afe93 | No gain that could be measured. | [Restarting in debt](../restart-in-debt.md) |
| [failover-trace](failover-trace.patch) | cb4e8b2e | A trace of each step of a failover, for measuring only. | [One plan and one budget for moves](../one-plan.md) |
| [far-beat-by-file](far-beat-by-file.patch) | 42d7f6a0 | Switches and timers for a trial. | [Beats for a cluster whose links are long](../far-links.md) |
| [final-check](final-check.patch) | efb2651 | The programs of that check. | [The last check of 0.1.0's promises](../final-check.md) |
| [five-beats-by-file](five-beats-by-file.patch) | cdc41916 | Switches and timers for a trial. Racing stays on once it has been set. | [Beats for a cluster whose links are long](../far-links.md) |
| [flush-by-round-knobs](flush-by-round-knobs.patch) | 98fbd338 | Knobs for the beat of the wall clock, the old hold of replies, other lulls and budgets, and fixed beats. | [An owner flushes when the gateways' round is in](../flush-when-the-round-is-in.md) |
| [hedge-trials](hedge-trials.patch) | 56e66183 | Switches for trials of hedges. Racing both members, and first cuts with no hold, were not kept. | [What one late process costs a pipeline](../tail-of-pipelines.md) |
| [heirs-in-a-surge](heirs-in-a-surge.patch) | 06b7e202 | No clear gain. | [SEED2. A surge after a relief takes owners down](../bugs/SEED2-a-surge-after-a-relief-takes-owners-down.md) |
| [huge-pages-ahead](huge-pages-ahead.patch) | 42c29f1a | No gain on an idle machine. | [Page faults in the event loop](../page-faults.md) |
| [index-at-the-commit](index-at-the-commit.patch) | 6fa6f339 | No gain on owners, and a loss on backups. | [Staged writes](../staged-writes.md) |
| [index-only-backups](index-only-backups.patch) | 20382c5 | Built and measured. Not kept. | [What a backup does with the log](../backup-top.md) |
| [io-uring](io-uring.patch) | c670876 | No gain in rate. | [Disk and network: how to issue I/O, and what to compress](../disk-and-network.md) |
| [keys-wait-for-the-table](keys-wait-for-the-table.patch) | cdc41916 | No gain. With PLAIN=1 in the environment, keys wait but copies are as before. | [The last microsecond of a write](../the-last-microsecond.md) |
| [late-positions](late-positions.patch) | 1a2325c7 | No gain. | [One slow tick for what nobody waits for](../one-slow-tick.md) |
| [levelled](levelled.patch) | c670876 | Lost to tiered merges. | [The shape of the deep levels, and where values go](../deep-levels.md) |
| [log-allocated-ahead](log-allocated-ahead.patch) | 351bcbca | Served none of the reads that it was meant for. | [H26. A node with no byte free could not start](../bugs/H26-a-node-with-no-byte-free-cannot-start.md) |
| [marks-borrow-room](marks-borrow-room.patch) | 7f4c73bb | Other programs take the borrowed room. | [LD3. A disk with no byte free left the marks and the saved time stale](../bugs/LD3-a-full-disk-left-the-marks-stale.md) |
| [no-compression](no-compression.patch) | c670876 | The other side of a trial of compression. | [Disk and network: how to issue I/O, and what to compress](../disk-and-network.md) |
| [no-map-for-nameless-clients](no-map-for-nameless-clients.patch) | b0af4dbe | Neither way stops nameless libraries and keeps the tools. | [KB5. Nameless cluster libraries reach nodes](../bugs/KB5-nameless-libraries-reach-nodes.md) |
| [one-side-goes-on](one-side-goes-on.patch) | fff6acd7 | Its own test shows a fork. | [H2. An orderly stop and one lost disk needed `--accept-loss`](../bugs/H2-an-orderly-stop-and-a-lost-disk.md); [R25. On two machines, one death took an accepted loss](../bugs/R25-two-machines-and-one-death.md) |
| [ordered-memtable](ordered-memtable.patch) | 9a33f8a | Lost to the hashed memtable. | [The memtable: hashed and sorted at flush, or ordered](../memtable.md) |
| [pause-trace](pause-trace.patch) | 54d6cec | A tracer of slow turns of the loop. | [Why slots paused](../pauses.md) |
| [peers-first](peers-first.patch) | 4ec383a4 | A trial of the order in which a loop reads. Not kept. | [What the steps of the new write path gained, on an idle machine](../speed-step-by-step.md); [What is left in the cost and the tail of a write](../write-costs.md) |
| [planted-faults-of-the-read-stage](planted-faults-of-the-read-stage.patch) | 9009a7a0 | Tests catch each of its 16 faults, which $PLANT chooses by number. | [Reads across shards](../reads-across-shards.md) |
| [read-to-end-first](read-to-end-first.patch) | 154393da | It did not end the refusals of a client with a backlog. | [BL1. A backlog kept its own bars up](../bugs/BL1-a-backlog-kept-its-own-bars-up.md) |
| [readers-in-every-second-round](readers-in-every-second-round.patch) | 2b509ee5 | No gain, and reads waited longer. | [A gateway serves a stream in rounds](../gateway-rounds.md) |
| [reads-at-a-beat](reads-at-a-beat.patch) | 737470ab | No gain beyond the noise, and reads took 1 ms longer. | [What packets cost in the rollout mix](../packets.md); [Reads in stages](../staged-reads.md) |
| [reclaim-model](reclaim-model.patch) | f571137c | A model of the ways to reclaim value files. | [What overwrites of large values cost](../large-values.md) |
| [refuse-under-a-lost-table](refuse-under-a-lost-table.patch) | 2cd7f7f6 | An unfinished attempt to refuse reads beneath a lost table. | [R4. One lost value brought hundreds of other keys' old values back](../bugs/R4-one-lost-value-brought-old-values-back.md) |
| [removed-fences](removed-fences.patch) | a166cc32 | Removes each fence in turn, to test the checker. | [The checker of commits](../commit-checker.md) |
| [resting-fetches](resting-fetches.patch) | c5431c1 | A trial of pacing a new member's fetches. Not kept. | [Filling a new backup under load](../catch-up.md) |
| [rests-by-file](rests-by-file.patch) | 56e66183 | Switches for a trial of standbys, beats and rests. | [What a wake-up costs on a virtual machine](../dear-wake-ups.md); [Release 0.7.0 on real machines](../fleet-of-0.7.0.md) |
| [rows-lend-too](rows-lend-too.patch) | a1d51116 | Gained nothing. | [U3. With thousands of shards, a merge node passed the formula for memory](../bugs/U3-many-shards-pass-the-memory-formula.md) |
| [sender-thread](sender-thread.patch) | b27886e1 | A second thread for a full loop's output. Not kept. | [Why seven write nodes stop short of 2 million writes a second](../full-loops.md) |
| [shed-files-that-never-come](shed-files-that-never-come.patch) | df4dc13e | A failed attempt to relieve a backup on a thin link. | [O52. A backup whose link is too thin for its files never sheds them](../bugs/O52-a-thin-backup-keeps-its-files.md) |
| [skimming-lz4](skimming-lz4.patch) | 40626231 | Gains 1% on values like the generator's, and nothing on text. | [The last microsecond of a write](../the-last-microsecond.md) |
| [slow-tick-by-knob](slow-tick-by-knob.patch) | 1a2325c7 | Switches for each rule of the slow tick, and the timer behind each wake-up. | [One slow tick for what nobody waits for](../one-slow-tick.md) |
| [spaced-sends](spaced-sends.patch) | 96433e8 | Saved sends, and no latency. | [What grew with the cluster](../scaling.md) |
| [spare-wake-ups](spare-wake-ups.patch) | 6445dff5 | Saved about 3% of the CPU, and cost every write 5 to 7 ms. | [What a wake-up costs on a virtual machine](../dear-wake-ups.md) |
| [staged-index](staged-index.patch) | 6b1fd5ff | Took more CPU. | [What the top costs on the rollout mix](../top-cost.md) |
| [stalls-hide-no-longer-one](stalls-hide-no-longer-one.patch) | e43c8d03 | No test fails without it. | [KB7. A stutter hid a longer stall](../bugs/KB7-a-stutter-hid-a-longer-stall.md); [Tests that fail now and then](../tests-that-fail-now-and-then.md) |
| [standbys-in-pairs](standbys-in-pairs.patch) | 3b4bae04 | No gain over rings. It lays out only three equal zones. | [One standby for each owner, and heirs that are any nodes](../one-standby.md) |
| [texts-past-the-caches](texts-past-the-caches.patch) | ed894e9a | No gain. | [A gateway takes a pipeline in runs](../gateway-runs.md) |
| [third-write-node](third-write-node.patch) | c670876 | Needs three write nodes, and sends each record once more. | [The log's third member](../third-member.md) |
| [two-flushes-in-flight](two-flushes-in-flight.patch) | 4ec383a4 | No gain. | [What the steps of the new write path gained, on an idle machine](../speed-step-by-step.md); [What is left in the cost and the tail of a write](../write-costs.md) |
| [uc9-renew-all-stamps](uc9-renew-all-stamps.patch) | 999e7e19 | Helped some scans, and left others refused. | [UC5, UC9. Deadlines beside a page refused it, and expiry stretched a scan past its limit](../bugs/UC5-UC9-scans-beside-deadlines.md) |
| [uncompressed-log](uncompressed-log.patch) | ec1bbc6 | The other side of a trial of compression. | [Disk and network: how to issue I/O, and what to compress](../disk-and-network.md) |
| [wait-for-a-spent-member](wait-for-a-spent-member.patch) | unknown | Did not help the failing case. | [OX1. Holders of three times the data refused overwrites half of the time](../bugs/OX1-small-holders-refused-overwrites.md) |
| [window-of-one-chunk](window-of-one-chunk.patch) | 96651920 | A trial of the window for copies. Not kept. | [A rebuild flooded thin links and never finished](../bugs/RB1-a-rebuild-flooded-thin-links.md) |
| [write-back-top](write-back-top.patch) | e9fdb89 | A trial of writing the top's files back in pieces. | [Why slots paused](../pauses.md) |
| [write-cost-trials](write-cost-trials.patch) | 4ec383a4 | The programs of three small trials. | [What is left in the cost and the tail of a write](../write-costs.md) |
| [write-pacing-trials](write-pacing-trials.patch) | 14a8b98d | One buffer for a frame's records gained nothing, and racing both members gained a tenth of the latency only under heavy noise. | [What is left of a write's cost on owners and backups](../flat-writes.md); [Where a write waits on noisy links](../noisy-links.md) |
| [write-path-trace](write-path-trace.patch) | 25b376b1 | A trace of the write path, with rules that can be switched under load. | [Where the slow seconds of a long hold come from](../slow-seconds.md) |
| [zstd-values](zstd-values.patch) | afcd3b3a | A quarter to a half fewer bytes for more CPU, and its p99 is not settled. | [zstd for large values](../zstd.md) |
