# UK2: Status named a second in an earlier hole

Area: archive. Kind: bug. State: fixed.

**How it showed.** A seed of `ArchiveSeeds` had status give 08:00:09 as the latest second, while a reader could get no later one than 08:00:05.

**Cause.** The latest second is the slowest shard's, moved back out of the other shards' holes. A backup reports only a shard's last hole. Two shards were stuck at second 9, and two others had a hole from 6 to 14. When those broke again, the leader forgot that hole.
Readers go by the place, so they refused that second and named the right one.

**Fix.** The leader keeps each earlier chain that begins after the latest second.

**A new leader** never heard of the earlier holes. So the first 16 now travel in the archive's news, which nodes send back at each check-in. The field is empty unless the slowest shard is behind such a hole. Passing on only the latest second would fail as soon as that shard moved on inside the hole.

**What is left.** A leader that got no report between two breaks does not know the first hole. Readers still refuse such a second, and name the right one.

**Tests.** `TwoHoles.StatusNamesASecondFromBeforeBoth` failed before the fix. So did `.AreKnownToTheNextLeader`.
