# OUT7: One start on an empty mount point spoils whole disks

Area: log. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** Two write nodes started once without their disks, and then again with them. Six of 32 shards needed `--accept-loss`, after which every key was there.

**Cause.** By reading: the blank process becomes the shard's member. The real folder does not list that incarnation, and so vouches for nothing.

**A fix, not yet tried.** Keep a stuck shard's former members until it serves again.

**Test.** `test_one_start_on_an_empty_mount_point_spoils_no_disk` in `tests/known/test_mishaps.py`.
