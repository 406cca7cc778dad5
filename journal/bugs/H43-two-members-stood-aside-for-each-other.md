# H43. Two nearly full members left a log's records to each other

Area: log. Kind: bug. State: fixed.

**Found by** a model writing the test of [H42](H42-one-shards-spent-members-stopped-the-others.md), in the simulator.

**How it showed.** Both other members of a shard were nearly out of room, and no controller ran. The next write got `-UNCERTAIN`, and from then on the shard answered only `-CLUSTERDOWN`, though both members had room for its deletions.

**Cause.** A nearly full member [stores no records](H27-a-write-node-filled-by-its-own-debt.md) while the map calls the third member sound. Only a controller changes the map, so each went on relying on the other. A dead third member would do the same.

**Fix.** A member that stands aside, and sees the commit position rest for 0.8 s below the log's end, stores again. It does so until the log commits something that it does not hold (`Follower::NoteIfNeeded`).

**Test.** `ManyMembers.ThoseOfOneShardThatHaveNoRoomStopNoOtherShardOfItsOwner`.

**Cost.** A pause of 0.8 s in the other member makes a nearly full one fetch what it had skipped. A controller that finds the other down does that too.
