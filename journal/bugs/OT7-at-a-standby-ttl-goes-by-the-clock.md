# OT7: At a standby, TTL goes by the clock

Area: time. Kind: bug. State: fixed.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it showed.** After `restore --standby`, 100 of 100 keys that `GET` showed had a `PTTL` of 0, though each had seconds left at the restored second.

**Cause.** `TTL` subtracted the cluster's clock, and not the shard's held time.

**Fix.** A read of a standby's shard counts from that shard's logged time, on its owner and on backups.

**Test.** `StillStandby.CountsTheTime*`.
