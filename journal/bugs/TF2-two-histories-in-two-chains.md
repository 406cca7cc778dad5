# TF2: Two histories in two chains go unnoticed

Area: archive. Kind: bug. State: open.

**Found by** a test of [the feed](TF1-silent-misses-of-the-feed.md), in the simulator. It runs the two clusters in turn and joins their objects. They were not run side by side.

**How it shows.** A stopped cluster is copied, and both start over five minutes later. Each begins new chains, and sees the other's only once those have bases. Then `verify` finds nothing, status names no trouble, and the latest second is of whichever has the longer log.

**Cause.** Audits and readers look for two histories only within one chain. Two chains pass for those of two backups of one cluster.

**A likely fix.** The feed compares the sections of all chains that could be of one log, in `src/feed/forks.cc`, and does give an error here. Audits and the catalog could do the same. That was not tried.

**Test.** `tests/known/test_archive.py`.
