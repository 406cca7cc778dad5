# TD1. Many shards on a tiny disk served no reads after a power cut

Area: log. Kind: bug. State: fixed in part.

**Found by** a model acting as tester, with 256 shards on 32 MiB and no byte free.

**Cause.** The [reserve](H26-a-node-with-no-byte-free-cannot-start.md) followed the log's room, whatever the number of shards. A start logs a new epoch for each. In the simulator 1,024 shards wrote about 1.9 MiB, and had 256 KiB.

**Fix.** The reserve has at least 8 KiB for each shard, up to a tenth of the disk.

**Test.** `KeptRoomOfManyShards.AllServeReadsAfterAPowerCutWithNoByteFree`.

**Cost.** With default settings the reserve grows only past 2,048 shards.

**What is left.** A disk of under about 40 KiB for each shard, or very long manifests, can still outgrow it. The expected failure `ManyShardsStartOnTinyDisksWithNoByteFree` has 256 shards on 4 MiB, and its control on 32 MiB.
A larger part of the disk would only move that limit, so we did not try it.
