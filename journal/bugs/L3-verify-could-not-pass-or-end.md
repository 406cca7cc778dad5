# L3. `tercet verify` could not pass for a shared disk, and never ended for a stand-in with no room

Area: storage. Kind: bug. State: fixed.

**Found by** a model that tested [the command](../verify.md).

| How it showed | Cause | Fix |
|---|---|---|
| A machine's three nodes shared a disk, which died. `verify --without` one of them failed for the other two | It left out one node, and fails while any other is down | `--without` also takes a machine |
| A merge node stood in for a dead backup, and had no room for the older files. Nothing in its answers or in status would ever have ended the wait | A stand-in stops short of a full disk, and only a full disk counted as a hindrance | The node says that it lacks room, and the command fails with that cause |

**Not chosen.** A list of nodes. Two on different machines may have the only copies of a write, and the command would seem to allow emptying both. So with two dead machines, one must be removed first.

**Tests.** `test_verify_leaves_out_a_machine_whose_nodes_share_a_dead_disk` and `test_verify_ends_if_a_stand_in_has_no_room_for_the_older_files` on real processes, and `VerificationOfAStandIn.*`.
