# D8. An old image and a lost disk brought old values back

**Found by** a model testing for lost data.

**How it showed.** 200 keys were overwritten while the third member stalled, and all three members were killed. The owner returned empty, and the standby on an earlier snapshot.
All 200 keys read old, and status said `Healthy`.

**Cause.** An image from a node's last process vouches for it, and two vouchers of three were enough.

**Fix and cost.** Those of [D7](D7-a-blanked-last-write.md). An image from a process's lifetime can't hold the note that the process stopped in order, so beside a lost disk it is not believed.

**Test.** `LastCopyOfAWrite.StopsTheShardIfItsNodeReturnsOnAnEarlierImage`.

**What is left.** If *both* members that hold a record return on old images, every member vouches, and the shard goes on without it. That is a restore of the cluster from a copy,
and only a position that the controllers remember could refuse it.
