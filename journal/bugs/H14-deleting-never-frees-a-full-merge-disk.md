# H14. A merge disk that debt had filled was never freed by deleting keys

**Found by** a model testing the deep levels.

**How it showed** in 0.2.0. 400 MB were written while the only merge node, with 256 MiB, was stopped. It was started,
and most keys were deleted. After 40 s writes were still refused, and nothing had merged. A plain burst did it too.

**Cause.** Every offer was admitted, and all were pulled side by side until the disk was at its last tenth. None was whole, so none
could be installed, merged or dropped. The deletions waited on the write nodes, behind those offers.

**Fix.** The design is in [docs/deep.md](../../docs/deep.md#room-on-the-disk). Booking alone would have passed the case as it was found, with its
eight shards. Each further part is for a way in which the same disk could still stick:

| Part | Without it |
|---|---|
| A holder books room for a whole set of files, or pulls none (`deep/common/disk_room`). Backups do so too | Half-pulled sets block each other |
| A hand-off leaves room for a merge, and one with deletions leaves less | The last hand-off takes the merge's room; or, with one margin for all, the deletions can't get in |
| The owner makes a refused offer again with later deletions (`Top::ShrinkOffer`) | One shard's offer may be larger than the disk, and its deletions are behind it |
| Reclaims fit the room that is free here and on a second holder | A slice of 256 MiB fails for ever on a smaller disk |
| A holder whose files wait for room reports a full disk | An empty disk that can't take its one offer is judged by its free space, and status names no disk |
| A holder with no room for the next tree gives up the last | The files that merges have replaced stay until the new ones are there, which need their room |

The first version reckoned that each tombstone frees one entry. But an offer that is made again keeps the tombstones of keys that it has dropped, so the share came out near 1, the hand-off left no room, and its merge never fitted. The test
had passed on its one seed, and failed on 17 of 24 others. Tombstones now count only against the entries that are already deep, and all 24 pass.

**Test.** `BacklogOfDebt.*` has one shard, values in tables, and a small backup, which all fail without the fix, and many shards, which in the simulator passes without it. Also `SpareBackup.OneThatHasNoRoomForTheNextTreeGivesUpTheLast` and
`MergePolicy.AReclaimFitsTheRoomThatIsLeft`.

**Cost.** Five fields at the ends of three messages; a holder of 0.2.0 ignores them and behaves as before. A hand-off is refused earlier than the disk
would have refused it. A holder that gave up its last whole tree has none to offer a salvage until it is whole again. Speed was not measured.

**It came back** with one shard of 92 MiB on a disk of 256 MiB, a backlog of 110 MiB, and deletions spread over old and new keys that left 92 MiB. Tombstones of keys that had never left the owner
were still counted against the deep ones, so the hand-off was taken. The merge of both runs then needed 92 MiB where 82 were free, and failed every 2 s for good.

| Option | Outcome |
|---|---|
| Count the tombstones rightly | Worked out, not run: the hand-off is then refused for good instead, and writes with it |
| Let a merge node's merges use the log's room | It would pass this case by a few MiB, and no slightly larger one |
| **Thin one run at a time** | Chosen. The old run is written again without what the new one hides, which takes 42 MiB. Then all fits |

A thinning is a merge of one run that also reads the newer ones (`RunMerge::Options::masks`). To the steward it is an ordinary merge, so no format changed. It is planned only when a merge of all runs is due and might not fit,
so it costs nothing on a disk with room. The first version trusted the planner's forecast of the output, which takes a tombstone to be as large as any entry. It expected 59 MiB for 92, and never thinned. Tests: `BacklogInOneTable.*`, `MergePolicy.RunsAreThinnedOneByOneWhereAllDoNotFit` and `RunMerge.MasksHideEntriesAndAddNone`; the seeds also choose it at random.

**The backlog itself** was the last part. Deletions reach the holders only with the writes before them. With 32 MiB of old keys on a disk of 56 MiB and a backlog of 26 MiB, deleting seven old keys in eight freed nothing.

| Option | Outcome |
|---|---|
| Let deletions overtake the backlog | Only reasoned. The deep levels would show a state that the log never had, to scans, lagging backups and the archive |
| Install the backlog and the merge in one step | Only reasoned. Both trees must be on the disk at once, which is 62 MiB |
| The controller works out a limit | Not built. It knows every disk, but its news takes half a second, and there may be no controller |
| **Take no such backlog** | Chosen |

The one rule is that **files and debt together stay within the line at which the holders count as full** (`shard/write/debt_room`). The room behind that line is then left for deletions and their merges. A write node asks its holders once a second, and
25 times a second once it has used a sixteenth of its share. It adds the answers up as shards could be placed: on some merge node, and on two machines or zones. So one full disk beside others with room stops nothing.
It counts its debt as it was *before* it asked, since what is handed over meanwhile is in neither figure. Test: `KeptRoom.NoBacklogIsTakenThatWouldKeepDeletionsFromAHolderThatIsDown`.

A tester then saw empty disks called full for a second after a failover. A node with no shards had the largest number as its share, and the sum overflowed (`KeptRoomOfTwoOwners.*`).

It costs a message of version 4. A cluster whose holders have less room than `debt_limit_bytes` absorbs a smaller surge.

**What is left.** A backlog can still be too large if a disk loses room after it was counted on, or if a write node starts while the holder is down. Some of the backlog must then be deleted too, or room be added.
What remains of some run must also fit the room that is free.
