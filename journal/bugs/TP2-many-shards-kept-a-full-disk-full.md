# TP2. With many shards, deletions freed a full disk far too late

Area: storage. Kind: bug. State: fixed.

**Found by** a model checking the promise about full disks against the new [pace of hand-offs](../hand-off-pace.md). It was never released.

**How it showed.** In the simulator, one write node had 512 shards and `hand_off_after` was 5 s. With the merge node's disk full, we deleted a fifth of each of 384 shards. The first space came back after 85 s and the last after 115 s.
The wait grows with the shards: with the defaults and 2,048 on a write node it would be over half an hour, with writes refused throughout.

**Cause.** Two waits had been stretched to a round of turns. The deletions were too few bytes to be hurried, so they went at 64 shards in each `hand_off_after`. Then each shard had too little garbage
for a reclaim until it was idle, which now took two rounds. We had thought that a full holder needs no idleness, but that holds only for larger amounts of garbage.

**Fix.** While full disks stop a write node's writes, its turns are not bounded in number. While a holder is full, a shard counts as idle after twice `hand_off_after`.

**Test.** `FullDiskOfManyShards.GetsSpaceBackAsSoonAsOneOfFew` wants the debt gone and the space back in 25 s.
