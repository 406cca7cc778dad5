# H28. With two members to a log, an old etcd and one lost machine can need an accepted loss

**Found by** a model running the simulator with its faults narrowed:

```sh
build/release/tests/tercet_sim --seeds 1-1200 --faults wipe,etcd-old,split-forget,kill,blackout,replace,zone-loss
```

**How it shows.** Two or three of 1,200 seeds end with a shard that waits for a machine which is gone for good, and status offers only `--accept-loss`. No answer is wrong. Release 0.2.0 passes all of 2,400 such seeds,
and 8,000 seeds with every kind of fault did not show it. In both seeds that were read, the write nodes share a machine, the nodes were partitioned, and etcd went back under a new leader.

**Cause,** by reading and not traced: the fix of O13. A leader that can't hear a merge node names no witness, so the log has only two parties. After etcd has gone back, no leader can assure the survivor that the
other party was never sealed alone. Release 0.2.0 went on there, which could fork.

**Still open.** No fix has been tried. It has no test of its own, since a seed replays only on its own commit.
