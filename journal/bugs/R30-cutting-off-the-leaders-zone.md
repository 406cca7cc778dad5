# R30. Cutting off the leaders' zone stopped shards for 6 to 7 s

Area: control. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed.** The zone with the leading controller and etcd's leader was cut off. With etcd's default timing, 5 of 16 shards stopped for 5.8 to 7.3 s.
For another zone it was 0.5 s.

**Cause.** Three waits added up: etcd's election; the leader's lease, which etcd then restarts; and about 1 s in which nodes still asked the old leader.

**Fix.** The lease never was what makes a change of leader safe. A follower whose [canvass](H5-a-cut-off-leader-keeps-its-lease.md) finds that most nodes have lost the leader
replaces the election key at once. The key carries the leader's term, and nodes say which term they lost, so that nodes which have yet to find the successor do not count against it.
The successor then [calls the nodes](O14-nodes-never-learn-of-a-new-controller.md). The real case now stopped a shard for at most 1.8, 2.4 and 3.1 s in three trials.

**Test.** `Leadership.LeaderThatMostNodesHaveLostIsReplacedBeforeItsLeaseEnds`.

**A changed test.** `LeaderCutOffFromTheNodesYields` asserted one yield. That leader is now replaced before it can yield, so the test asserts one change of leader in 30 s more, with the same limit on the failover.
The count of yields moved to the test of a leader that lacks only some nodes.

**Cost.** A leader whose loop stops for 1 to 2 s may now be replaced, where it used to have the 2 s of its lease.

**A side effect.** The new order of random draws made `InterruptedMigration/7` report that a sound log was taken for damaged. The process that counted it had already been crashed in the middle of its recovery, and
ran on against a dead disk; its log line was muted, but its counter was not. The simulator now freezes a process's counters when it ends.
