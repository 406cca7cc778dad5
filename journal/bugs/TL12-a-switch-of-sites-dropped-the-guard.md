# TL12. A switch of sites dropped the guard after a crash

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** A gateway was restarted in front of the promoted standby, and ioredis's `EXEC` ran without its watch.

**Cause.** The marker of a crash counted only for the same cluster's id, but a standby has the same data and clients.

**Fix.** Markers and fences count for any cluster.

**Cost.** A gateway that crashed refuses writes for ten seconds even in front of a new cluster.

**Test.** `test_a_crash_in_front_of_another_cluster_counts_too`.
