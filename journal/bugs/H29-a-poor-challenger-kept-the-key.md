# H29. A follower that was no better kept the challenge from one that reached every node

Area: control. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [H5](H5-a-cut-off-leader-keeps-its-lease.md).

**How it showed.** The leader was cut from one write node, and one follower from another. The third controller reached all, and never led, so a dead owner's shards stayed down.

**Cause.** There is one challenge key, and a follower took it only when it was free. etcd ends leases on a beat of 500 ms and followers look on one of 250 ms, so the same follower was first 11 times of 11.

**Fix.** A follower replaces a challenge that counts fewer nodes than it reaches.

**Test.** `Challenge.GoesToTheFollowerThatReachesTheMost`, with the followers' parts both ways round. **Cost.** None.
