# Speed and memory

These are the [journal](../README.md)'s pages on the cost of requests, overload, and bounds on memory.

## Causes that recur

- Memory was taken before it was counted: [R57](../bugs/R57-cold-reads-pass-the-memory-formula.md),
  [S6](../bugs/S6-conditional-writes-over-large-deep-values.md),
  [WP1](../bugs/WP1-replies-of-gets-escaped-the-limit.md), [H12](../bugs/H12-memory-grows-behind-a-hung-disk.md).
- One large or legal request held up everything else: [CM1](../bugs/CM1-one-transaction-felled-every-write-node.md),
  [TC1](../bugs/TC1-one-transaction-stopped-a-shard.md), [S11](../bugs/S11-one-shard-uses-up-the-memory-for-reads.md).
- A cost grew with the number of shards: [U3](../bugs/U3-many-shards-pass-the-memory-formula.md),
  [V12](../bugs/V12-hand-offs-came-late-with-many-shards.md).

<!-- scripts/index_journal.py writes the rest of this page. -->

## Pages

| Page | Kind | State |
|---|---|---|
| [The far beat is 16 ms where packets are dear](../beat-by-the-cost-of-packets.md) | decision | current |
| [Making a shard cheap](../cheap-shards.md) | decision | current |
| [Winning back what the marks cost](../cheaper-marks.md) | decision | current |
| [Using the cores of a machine](../cores-of-a-machine.md) | decision | current |
| [What a wake-up costs on a virtual machine](../dear-wake-ups.md) | decision | current |
| [How many shards a new cluster gets](../default-shards.md) | decision | current |
| [Disk and network: how to issue I/O, and what to compress](../disk-and-network.md) | decision | current |
| [One look at the doubts for each input](../doubts-in-a-stall.md) | decision | current |
| [Beats for a cluster whose links are long](../far-links.md) | decision | current |
| [What is left of a write's cost on owners and backups](../flat-writes.md) | decision | current |
| [An owner flushes when the gateways' round is in](../flush-when-the-round-is-in.md) | decision | current |
| [Why seven write nodes stop short of 2 million writes a second](../full-loops.md) | decision | current |
| [A far round's lookups leave together](../gathered-lookups.md) | decision | current |
| [What a light load costs](../light-load.md) | decision | current |
| [One budget for each turn of the loop](../long-turns.md) | decision | current |
| [One slow tick for what nobody waits for](../one-slow-tick.md) | decision | current |
| [What the compiler can give](../optimized-packages.md) | decision | current |
| [Overload without collapse](../overload.md) | decision | current |
| [What packets cost in the rollout mix](../packets.md) | decision | current |
| [Page faults in the event loop](../page-faults.md) | decision | current |
| [What is left in the cost of reads](../read-costs.md) | decision | current |
| [The read path](../read-path.md) | decision | current |
| [Reads across shards](../reads-across-shards.md) | decision | current |
| [Reads ride on the packets of the log](../reads-ride-along.md) | decision | current |
| [What a write costs on its owner, and what was tried](../request-path-cost.md) | decision | current |
| [What grew with the cluster](../scaling.md) | decision | current |
| [Where the slow seconds of a long hold come from](../slow-seconds.md) | decision | current |
| [Reads in stages](../staged-reads.md) | decision | current |
| [Staged writes](../staged-writes.md) | decision | current |
| [A far stream is known by its rate](../streams-by-rate.md) | decision | current |
| [What one late process costs a pipeline](../tail-of-pipelines.md) | decision | current |
| [The last microsecond of a write](../the-last-microsecond.md) | decision | current |
| [Thin readers stay in the rounds of a far stream](../thin-readers.md) | decision | current |
| [What the top costs on the rollout mix](../top-cost.md) | decision | current |
| [What a wide cluster pays for its beats](../wide-clusters.md) | decision | current |
| [Making a wide cluster's cost follow its load](../width.md) | decision | current |
| [What is left in the cost and the tail of a write](../write-costs.md) | decision | current |
| [The floor under a write's p99, and what a record costs](../write-latency-floor.md) | decision | current |
| [The write path: batching, and what the profiles showed](../write-path.md) | decision | current |
| [What the fixes of 0.7.0 cost](../cost-of-the-fixes-of-0.7.0.md) | figures | current |
| [What the fixes of 0.3.0 cost](../cost-of-the-fixes.md) | figures | of its time |
| [Benchmarks](../details/benchmarks.md) | figures | as of 016d6a7b |
| [Pauses in failover and resizing](../details/failover.md) | figures | as of 016d6a7b |
| [Resizing](../details/resizing.md) | figures | as of 016d6a7b |
| [Scaling](../details/scaling.md) | figures | as of 016d6a7b |
| [Sizing](../details/sizing.md) | figures | as of 016d6a7b |
| [The figures of release 0.1.0](../figures-of-0.1.0.md) | figures | of its time |
| [The figures of 0.2.0](../figures-of-0.2.0.md) | figures | of its time |
| [The figures of 0.6.0](../figures-of-0.6.0.md) | figures | of its time |
| [The figures of 0.6.0, with long holds](../figures-with-long-holds.md) | figures | of its time |
| [The final figures of 0.6.0](../final-figures.md) | figures | current |
| [Release 0.6.0 on real machines](../fleet-of-0.6.0.md) | figures | current |
| [Release 0.7.0 on real machines](../fleet-of-0.7.0.md) | figures | current |
| [Two billion keys on real machines](../fleet.md) | figures | of its time |
| [One machine after the work on width](../one-machine-after-width.md) | figures | current |
| [Release 0.1.0 against its goals of scale](../scaling-of-0.1.0.md) | figures | of its time |
| [What the steps of the new write path gained, on an idle machine](../speed-step-by-step.md) | figures | of its time |
| [Overload](../details/overload.md) | reference | as of 016d6a7b |
| [The paths of a request, step by step](../details/request-paths.md) | reference | as of 016d6a7b |

## Bugs that are not wholly fixed

| Bug | State |
|---|---|
| [LIM2: A surge of reads of stored values collapses](../bugs/LIM2-a-surge-of-reads-of-stored-values-collapses.md) | open |
| [R32, R47. A start in debt, and failures that were never explained](../bugs/R32-R47-a-slow-start-and-failures-never-explained.md) | open |
| [U2. A failover takes a write node's debt past its limit](../bugs/U2-a-failover-passes-the-debt-limit.md) | fixed in part |
| [U3. With thousands of shards, a merge node passed the formula for memory](../bugs/U3-many-shards-pass-the-memory-formula.md) | fixed in part |
| [XC1. Quick hand-offs outran a backup](../bugs/XC1-quick-hand-offs-outran-a-backup.md) | open |
| [Huge requests took a node past a small container's limit](../bugs/memory-limit-huge-requests-passed-a-small-container.md) | fixed in part |

## Fixed bugs

| Bug |
|---|
| [CM1. One small transaction stopped every write node in turn](../bugs/CM1-one-transaction-felled-every-write-node.md) |
| [CR1: Pipelined `EXPIRE`s kept whole values that no budget counted](../bugs/CR1-pipelined-expires-kept-whole-values.md) |
| [E2. A record that took long to copy was copied again](../bugs/E2-a-slow-record-was-copied-twice.md) |
| [H12. Memory grows without bound behind a hung disk](../bugs/H12-memory-grows-behind-a-hung-disk.md) |
| [LIM1. Pipelined reads of one large value stopped every write node in turn](../bugs/LIM1-reads-of-one-large-value-felled-every-write-node.md) |
| [LIM4. Cold conditional writes beside many small records stopped every write node in turn](../bugs/LIM4-lookups-beside-small-records-felled-every-write-node.md) |
| [LIM5. When a busy tag's owner died, the search for receipts stopped every other write node](../bugs/LIM5-the-search-for-receipts-felled-the-heirs.md) |
| [LIM7. Short scans of a tag with over 512 fresh keys stopped every write node in turn](../bugs/LIM7-short-scans-of-a-large-tag-felled-every-write-node.md) |
| [PG1. One slow sample made waiting clients pass for a stream](../bugs/PG1-one-slow-sample-held-waiting-clients-back.md) |
| [R53. Clients that stall on their slot map hold up the others](../bugs/R53-stalled-clients-hold-up-slot-maps.md) |
| [R57. Cold reads take a holder far past the formula for memory](../bugs/R57-cold-reads-pass-the-memory-formula.md) |
| [S11. Large reads of one shard used up their node's memory for reads](../bugs/S11-one-shard-uses-up-the-memory-for-reads.md) |
| [S6. Conditional writes over large deep values take gigabytes on every holder](../bugs/S6-conditional-writes-over-large-deep-values.md) |
| [S9. Pipelined reads of large values get a false `-CLUSTERDOWN`](../bugs/S9-large-reads-get-a-false-clusterdown.md) |
| [STV1: A starved cluster serves less than with 0.6.0](../bugs/STV1-a-starved-cluster-serves-less-than-before.md) |
| [One legal transaction stopped a shard for good (TC1, TC5)](../bugs/TC1-one-transaction-stopped-a-shard.md) |
| [V12. With a thousand shards, hand-offs came minutes late](../bugs/V12-hand-offs-came-late-with-many-shards.md) |
| [V16. With default settings, memtables took up to 4 GiB](../bugs/V16-memtables-took-up-to-4-gib.md) |
| [WP1. Replies of plain GETs escaped a node's limit on replies](../bugs/WP1-replies-of-gets-escaped-the-limit.md) |
