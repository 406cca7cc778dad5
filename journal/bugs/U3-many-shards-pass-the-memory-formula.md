# U3. With thousands of shards, a merge node passed the formula for memory

Area: speed. Kind: bug. State: fixed in part.

**Found by** a model testing a cluster of 4,096 shards under the rollout mix.

**How it showed** in 0.2.0. At 28,000 writes/s, both merge nodes passed their 352 MiB after 210 s with no fault, and one
had 388 MiB after eight minutes.

**Cause.** The formula has a fixed allowance, and a node keeps something for each shard and each run. This is jemalloc's profile of a merge node with 4,096 shards, 21,000 runs and a cache of 16 MiB:

| Of 102 MiB on the heap | For |
|---|---|
| 39 | The sampled keys by which it estimates garbage: 64 or 256 of each run, though most runs were of 5 KiB |
| About 23 | Each run's files, root block, and three copies of its description |
| 16 | The block cache |
| 14 | Each shard's mirror and merger |

**Fix.** The sample of a run under 64 KiB is no longer kept, but drawn again at each hand-off. It is the same sample, so no estimate changes. What is left is estimated at each report, and past 16 MiB the block cache gives up as much (`node/bookkeeping.h`). That goes for all three roles.

Smaller samples would have been simpler, but the rule that reclaims a tenth of garbage needs their precision.

With one merge node, 4,096 shards, `cache_bytes=16MiB` and 25,000 writes/s, it may have 112 MiB. After a minute and about 7,500 runs it had 105 MiB before, and 62 MiB after; after three minutes it had 73 to 78 MiB. These are single runs on a busy machine.

**Test.** `Space.AMergerKeepsSampledKeysOnlyOfLargeRunsAndCountsThemAsItsMemory` and `BlockCache.LendsAllButAQuarterOfItsBudgetAndTakesItBack`. `make test` runs no thousands of shards: a merge node of 0.2.0 took 40 s to reach 101 MiB, where today's had 60.

**Cost.** Each hand-off reads its shard's small runs again, and such nodes cache fewer blocks. Speed was not measured.

**What is left.** The estimate is by constants from that profile. A cache that is set far below the default has little to give: at 16 MiB and 4,096 shards, the fixed allowance holds about 40,000 runs by that profile, and no more.

A backup passes the formula far sooner, as its shards alone take 32 MiB more than their allowance. With 4,096 shards, a cache of 4 MiB and memtables of 16 MiB, it held 145 MiB after 45 s of the rollout mix at 10,000 a second, with the load over and no lag. The formula gives 122 MiB.
That is still open, and a test in `tests/known/test_surge.py` is expected to fail.

We looked for one part to shrink. With `hand_off_after` back at 5 s the backup held 172 MiB. A profile of 130 MiB on its heap had 23 in the shards' own objects, 21 in what each log joins its epoch with, 17 in mirrors and trees, and 11 in the log's index.
No part is as large as the excess, and the budgets that it could borrow from come to 20 MiB. Nothing was changed.

**A second try.** Each mirror had room for a merger, which a backup never uses, and each list of waiters was a deque, which takes 600 bytes when empty. With those mended the backup held 169 MiB, against 193 in a run beside it. Both are single runs on a busy machine.
A new profile gave about 17 KiB for each shard, so the block cache now gives up 18 KiB for each, and not 12. That does nothing for a cache of 4 MiB.

No trimming can make the formula hold. It has no term for shards, there may be 16,384, and their logs, tops and manifests can't be dropped as a cache can. A node would have to refuse a small `cache_bytes` once it learns the number of shards, and that would stop clusters that work today.

**`test_thousands_of_shards` then failed on a busy machine,** with a backup at 147 to 157 MiB against 148. The program from before these fixes took 153 there too.
Letting the row cache lend as the blocks do gained nothing (150 to 155; `journal/patches/rows-lend-too.patch`). The profile had shown its whole ring, of which little was probably touched. A quicker return of free pages gave 149.
What helped was to stop keeping, in every shard, things that few use: six batches of reads, two spare manifests and two deques. Three runs then had 133 to 137 MiB, and one beside them without that 152. The test is unchanged.
