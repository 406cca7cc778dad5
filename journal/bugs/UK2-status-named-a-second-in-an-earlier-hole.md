# UK2: Status named a second in an earlier hole

Area: archive. Kind: bug. State: fixed in part.

**How it showed.** A seed of `ArchiveSeeds` had status give 08:00:09 as the latest second, while a reader could get no later one than 08:00:05.

**Cause.** The latest second is the slowest shard's, moved back out of the other shards' holes. A backup reports only a shard's last hole. Two shards were stuck at second 9, and two others had a hole from 6 to 14. When those broke again, the leader forgot that hole.
Readers go by the place, so they refused that second and named the right one.

**Fix.** The leader keeps each earlier chain that begins after the latest second.

**What is left.** A new leader never hears of the earlier holes, and so may name such a second until the slowest shard moves on. So may a leader that got no report between two breaks. Passing the holes on through the nodes would need a new field in every check-in, and was not tried.

**Tests.** `TwoHoles.StatusNamesASecondFromBeforeBoth` failed before the fix. `tests/known/test_archive.py` has the change of leader.
