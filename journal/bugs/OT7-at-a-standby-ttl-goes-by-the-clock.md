# OT7: At a standby, TTL goes by the clock

Area: time. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** After `restore --standby`, 100 of 100 keys that `GET` showed had a `PTTL` of 0, though each had seconds left at the restored second.

**Cause.** Not traced: `TTL` seems to subtract the cluster's clock, and not the shard's held time.

**A fix, not yet tried.** Count from the logged time while that is held.

**Test.** `test_a_ttl_stands_still_with_a_standbys_time` in `tests/known/test_second_sites.py`.
