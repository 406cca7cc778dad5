# XC1. Quick hand-offs outran a backup

Area: speed. Kind: bug. State: open.

**Found by** two models that checked records. **Not fixed.** It is also in [Sizing](../details/sizing.md#where-it-is-slow).

**How it showed.** A cluster had 256 shards in three zones, and `hand_off_after=2s`. The machine's load was 65 to 108 on 32 cores. The backup that held every shard fell behind, with no fault too: in 81 s, the fully copied shards went from 256 to 163.
All shards served, and the cluster was healthy 8 or 9 s after the load paused. With the default of 30 s, it was healthy 11 s after the same faults. Status advised adding write nodes, which would not help.

**Cause.** We first only guessed that hand-offs came faster than the backup could copy. A later tester (a model) showed it on quiet cores, as REC1: with syncs of 20 ms and 3,000 writes a second, 175 to 310 of 512 shards lacked a copy until the load ended.
`Receiver::Finish` syncs each file and then its folder, on eight threads, so a backup takes only a few hundred files a second, however small. An install waits only for the quicker backup, so nothing slows the hand-offs.

**A fix, not yet tried.** Sync arrivals in groups, and pace hand-offs by the slowest holder.

**Test.** `test_small_files_do_not_outrun_a_backup` in `tests/known/test_copies.py`.
