# H21. An idle shard kept the space of deleted large values

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the deep levels.

**How it showed** in 0.2.0. Of 92 MiB of 4,000-byte values, 18% were deleted. After 30 times `hand_off_after` the deep
levels still took 91.9 MiB, where the manual says that a tenth is enough.

**Cause.** The idle merge only turns hidden values into dead ones. A reclaim then needed 25% even when the shard was idle, and stopped at 18%.

**Fix.** When the shard is idle, or a holder's disk is full, a reclaim begins at 8% and goes down to 2%. A full disk also no longer waits for the shard to be idle before it merges away a tenth.

**Test.** `MergePolicy.ATenthOfDeadValuesIsReclaimedWhenAShardIsIdleOrADiskIsFull`.

**Cost.** A shard that falls idle may write all its values again to free 8% of them, once, on every holder. Busy shards merge as before. Not measured.
