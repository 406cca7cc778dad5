# R33. A full disk had no room to merge a large table

Area: storage. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown in the simulator.

**How it showed.** One shard of small values filled a merge node's disk. A third of the keys was deleted, and writes stayed refused, since every merge ran out of room.

**Cause.** A merge writes a shard's table whole. The room kept for it was two mean shards, but at most a fifth of the disk. That is too little for a node with few shards, or one large one.

**Fix.** A holder is full while it still has room for the tables of its largest shard, and a hand-off that deletes nothing leaves as much. See [H14](H14-deleting-never-frees-a-full-merge-disk.md). Tables are still written whole.

**Test.** `OneShardOfTables.AFullDiskHasKeptRoomToWriteTheTableOnceMore`.

**Cost.** A node with a single shard of small values fills only 40% of its disk. With six even shards or more, the mark hardly moves.
