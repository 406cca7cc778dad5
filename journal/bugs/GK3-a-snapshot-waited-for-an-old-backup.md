# GK3: A snapshot after a purge waited for a backup of release 0.4.0

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, in the fix of [TO4](TO4-a-snapshot-after-a-purge-keeps-erased-values.md). **Fixed.**

**How it showed.** During an upgrade, `snapshot create` after a purge waited for up to `--base-every`.

**Cause.** The snapshot needs bases from after the purge, and an old backup writes one only when it is due.

**Fix.** The backup that takes the snapshot reports that it waits. The controller then tells old backups of a shorter time between bases: a second, and half of the wait so far. It takes no order back from such a backup while a snapshot is due, so a loss of etcd can't make that time the cluster's.

An old backup's base does not name its purge, so the snapshot now takes each cut from the log too.

**Other ways.** A snapshot on the old bases would keep the erased values. New backups can stand in only for shards that have one. A fixed short time would make hundreds of bases while one large shard is copied.

**Cost.** A few more bases of the old backups' shards, which count for little age, so older seconds may stay one `--base-every` longer. The controllers must be upgraded first, as the runbook says. A snapshot that an old backup takes is that of its release, and keeps what the purge erased.

**Test.** `test_a_snapshot_after_a_purge_does_not_wait_for_an_old_backups_next_bases`.
