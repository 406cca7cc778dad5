# REC2: A wiped disk and one restart stop shards

Area: log. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** A write node lost its disk while a backup's process was killed and started again. 8 of 64 shards then waited for a salvage, which lost nothing. Earlier records had met this too (KB16).

**Cause.** `IsFenced` counts no member that has restarted uncleanly, since its disk might be an image. That leaves one voucher.

**A fix, not yet tried.** Let a process prove within one boot that its log is its own.

**Test.** `test_a_wiped_disk_and_a_restart_stop_no_shard` in `tests/known/test_mishaps.py`.
