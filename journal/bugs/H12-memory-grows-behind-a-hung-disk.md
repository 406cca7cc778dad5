# H12. Memory grows without bound behind a hung disk

**Still open.** No fix has been tried.

**Found by** a model testing the log and the control plane.

**How it showed** in 0.2.0. A backup whose file writes hung grew to 2.8 GiB with 2.8 GiB of writes, at
`memtable_bytes=32MiB`. In an idle cluster of 2,048 shards that waited for its seals, it grew by 7 MiB a second. Since
[H1](H1-abandoned-proposals-piled-up.md) was fixed, that second case grows by only 12 MiB in 30 s, and has no test; each
seal still waits.

**Cause.** `src/top/shard_top.cc` stops counting a forgotten memtable, which its queued flush still holds. Seals are
repeated twice a second, and each waits for the sync (`src/log/shard_log.cc`).

**A way to fix it.** Count a memtable until its last holder lets go, and let queued flushes hold it weakly. Keep one
waiting seal for each shard, epoch and asker.

**Test.** `test_a_backup_with_a_hung_disk_keeps_to_its_memory`, in `tests/known/test_hung_disks.py`. It is expected to
fail.
