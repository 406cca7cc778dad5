# H42. One shard's full members stopped the other shards of its owner

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the fixes of full disks, and then shown in the simulator.

**How it showed.** Both other members of one shard had next to no room, and no controller ran. The owner refused the writes of all its shards, also of those whose members had room. With a controller it would last until the votes had moved.

**Cause.** The [warning in a member's acknowledgement](H9-a-full-second-member-stalls-its-shards.md) set one flag for the whole node.

**Fix.** Each log's leader keeps its own. The 256 KiB of debt up to which deletions go on is now that of the shards that have such members, since the others' debt would else shut their deletions out. Those shards hand over when it is used up.

**Test.** `ManyMembers.ThoseOfOneShardThatHaveNoRoomStopNoOtherShardOfItsOwner`.

**Cost.** Each write looks at its shard's leader once more. Not measured. Each shard learns of a spent member by its own next write, where one used to learn it for all.
