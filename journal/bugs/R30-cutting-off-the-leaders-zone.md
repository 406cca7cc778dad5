# R30. Cutting off the leaders' zone stops shards for 6 to 7 s

**Still open.** No fix has been tried.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. The zone with the leading controller and etcd's leader was cut off. With etcd's default
timing, 5 of 16 shards stopped for 5.8 to 7.3 s. For another zone it was 0.5 s, and with etcd's timing halved 4.9 s.

**Cause.** Three waits add up: etcd's election; the leader's lease, which etcd then restarts; and about 1 s in which
nodes still ask the old leader.

**A way to fix it.** Let a follower that most nodes reach replace a silent leader's key, and have it tell the nodes.

**Test.** `test_a_zone_that_is_cut_off_stops_no_shard_for_longer_than_a_failover`, in
`tests/known/test_control_plane.py`. It is expected to fail.
