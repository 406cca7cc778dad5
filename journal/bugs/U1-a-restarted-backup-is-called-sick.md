# U1. A backup that restarts under load is called sick, and its files move

**Still open.** No fix has been tried.

**Found by** a model testing a cluster of 4,096 shards under the rollout mix.

**How it showed** in 0.2.0. At 80,000 writes/s a backup got SIGTERM and was back in 10 s. It was then named
`trailing-log`, even with no lag left, and went from 2,730 shards to 1,638. The others copied those files, and later it
copied them back. It depends on timing: it showed twice on busy cores, and not on calmer ones.

**Cause.** `src/control/nodes/symptoms.cc` counts a start's replay as staleness, and the examiner cuts on a latch that
outlasts it by 6 s. It was also seen with no long replay, so the cause may be wider.

**A way to fix it.** Leave out shards that have not caught up since the start, and cut only on present lag.

**Test.** `test_a_backup_that_is_restarted_under_load_keeps_its_files`, in `tests/known/test_surge.py`. It is expected
to fail.
