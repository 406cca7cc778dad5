# U3. With thousands of shards, a merge node passes the formula for memory

**Still open.** No fix has been tried.

**Found by** a model testing a cluster of 4,096 shards under the rollout mix.

**How it showed** in 0.2.0. At 28,000 writes/s, both merge nodes passed their 352 MiB after 210 s with no fault, and one
had 388 MiB after eight minutes. The test's margin is thin: 119 MiB against 112.

**Cause.** Not profiled. Each shard keeps a mirror and a manifest, and each run its open files, root block and sampled
keys, all outside `cache_bytes`.

**A way to fix it.** Charge those to the cache. Backups hold most of the same.

**Test.** `test_a_merge_node_with_many_shards_stays_within_the_memory_formula`, in `tests/known/test_surge.py`. It is
expected to fail.
