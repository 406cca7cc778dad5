# U1. A backup that restarted under load was called sick, and its files moved

Area: control. Kind: bug. State: fixed.

**Found by** a model testing a cluster of 4,096 shards under the rollout mix.

**How it showed** in 0.2.0. At 80,000 writes/s a backup got SIGTERM and was back in 10 s. It was then named
`trailing-log`, even with no lag left, and went from 2,730 shards to 1,638. The others copied those files, and later it
copied them back. It depends on timing: it showed twice on busy cores, and not on calmer ones.

**Cause.** A backup's lag is the time since its slowest shard was last caught up. It rises by a second every second, whether the
backup is racing through a log or falling behind. Files were cut on 3 s of that, and on a latch that outlasts it by 6 s. A pause or
a partition leaves the same backlog as a restart.

**Fix.** A backup also reports how many committed records it has yet to apply. It sheds files only if it lags now, and that number
is not 2% under its peak of the previous 10 s (`src/control/health/backlog.h`). Nothing is cut for lag in the first 20 s after a start or a return, while it
is still learning of its shards' logs. In that time a lagging backup is allowed the same delay as an owner that replays.

**Rejected.** Leaving out shards that have not caught up since the start: a backup that is too slow ever to catch up would never be
relieved. Comparing two samples of the backlog: hand-offs let even a hopeless backup skip ahead now and then.

**Test.** The five tests of `LaggingBackup`. Three of them check that a backup that does not gain still sheds its files.

**Cost.** A backup that can't keep up sheds files after about 12 s of lag, where it took 5 s. It answers no reads from stale shards meanwhile, as before.
`NodeLoad` has a new last field. A backup of 0.2.0 leaves it out, and counts as gaining nothing.
