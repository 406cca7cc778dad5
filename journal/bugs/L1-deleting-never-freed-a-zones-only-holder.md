# L1. Deleting never freed the only holder of a second zone

Area: storage. Kind: bug. State: fixed in part.

**Found by** a model that tested [when a last copy may go](../last-copies.md), in the simulator. It was never released.

**How it showed.** The second zone's only holder, a merge node or a backup with a disk of 32 MiB, was filled by writes until they were refused. Seven keys in eight were then deleted.
Five minutes later it still used 28 MiB, and no hand-off had been installed. Keeping such a holder listed was meant to let deletions free it.

**Cause.** An owner makes its offer again, with the deletions in it, once no holder has room for the second copy. A backup in the merger's own zone had room, and was counted, though an install can't rest on its copy.
The merger made the same mistake twice: in the room that it planned merges for, and in when it gave one up. None of this had mattered while a full holder left the placement.

**Fix.** All three count only the holders for which `AreTwoCopies` holds, as the install does. The same run ends at 5 MiB, and healthy. Status now names deleting as a way out.

**Test.** `OnlyHolderOfAZone.IsFreedByDeleting`. Both of its cases fail when owner and merger count any other holder as the second copy.

**What is left.** How much must be deleted has no good bound here, since writes go on to the debt limit after the disk is full.

| Case, on 32 MiB | Deleting 7 in 8 | Deleting all |
|---|---|---|
| A backlog of about 60 MiB on the write nodes, which is [H14](H14-deleting-never-frees-a-full-merge-disk.md)'s limit | Not enough | Enough |
| The holder had fallen behind while another of its zone took the second copies, and then both were full | Not enough: 15 KiB were free | Enough |

The second is the price of keeping a last tree. The outputs of merges may use all the room, since they give it back, but a stale tree keeps their inputs. A margin for them would let the deletions in and then keep out the merge that they lead to, so we added none.
Setting `least_zones=1`, emptying that disk and setting it to 2 again brought the cluster back to two zones.

**The backlog** has since been bounded by [the rule for room](H14-deleting-never-frees-a-full-merge-disk.md), which counts zones. Writes now stop when the zone's only holder is full, and not at the debt limit, and deleting seven in eight is enough:
`KeptRoomOfAZone.WritesStopWithItsOnlyHolderWhichDeletingThenFrees`. The table's second case was not run again.
