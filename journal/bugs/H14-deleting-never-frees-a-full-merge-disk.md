# H14. A merge disk that debt had filled was never freed by deleting keys

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the deep levels.

**How it showed** in 0.2.0. 400 MB were written while the only merge node, with 256 MiB, was stopped. It was started,
and most keys were deleted. After 40 s writes were still refused, and nothing had merged. A plain burst did it too.

**Cause.** Every offer was admitted, and all were pulled side by side until the disk was at its last tenth. None was whole, so none
could be installed, merged or dropped. The deletions waited on the write nodes, behind those offers.

**Fix.** The design is in [docs/deep.md](../details/deep.md#room-on-the-disk). Booking alone would have passed the case as it was found, with its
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

## Deletions overtake the backlog after all

A backlog was still too large if a disk lost room after it was counted on, or if a write node started while the holder was down. No rule for admission can see either coming.

| Option | Outcome |
|---|---|
| Save each holder's last answer | Only reasoned. It mends the start, and not the lost room |
| Hold all promised room in a real file | Only reasoned. That is up to `debt_limit_bytes` for each write node, on every holder, all the time |
| **Let the deletions go ahead** | Chosen |

We had turned that down because the deep levels would show a state that the log never had. But no reader sees the deep levels alone. Under a top that reaches position *D*, it makes no difference whether they still have a key that was deleted by *D*.
So such a tree is exact for every reader from *D* on, and one number in the manifest, `deleted_upto`, keeps the others away.

1. An offer has waited 2 s for room, and deletes something. Its owner writes its tombstones as a run of their own, and names that in the offer.
2. The merger pulls that run, and uses it as a mask, with the offer's time of day. It is never installed, and needs no second copy.
3. The merge is installed like any other, and raises `deleted_upto`. Reclaims follow, and then the offer fits.

| What could go wrong | Guard |
|---|---|
| A pinned scan or a lagging backup is before *D* | `Trees::Find` refuses it, as after a hand-off. The owner's short cut for a manifest with no runs is off too |
| A restore or a snapshot is for a moment before *D* | The tree becomes a base only once the log is archived up to *D*, and a snapshot steps back from it. No test reaches these two races |
| The log after `covered` is lost, or the offer reaches back before it, and an older value of a dropped key shows | Only a merge that includes the oldest run may use the mask |
| A salvage finds the run by its label, and takes it for the whole hand-off | It has no label |

To try it, we made every offer lack room for its first 0.9 s (`journal/patches/every-offer-lacks-room.patch`). In 200 seeds, 147 then made 3,469 such merges, and the checker found nothing. Nor did the archive's and the clocks' seeds.
Of further seeds, one was only overloaded by the delay, which we did not trace, and one failed without the patch too.

**Test.** `BacklogThatDoesNotFit.*`, `Flow.ATreeThatDeletionsReachedEarlyAnswersNoReaderFromBeforeThem` and `RunLabel.TheTombstonesOfARunDoNotPassForAllItsWrites`.

**Cost.** Three fields, of version 4. If a salvage gives up the log in that state, keys stay deleted though the writes beside their deletions are lost.

**Limit.** What remains of the oldest run's table must fit the room that is free, which the [reserve](TP3-deletions-left-no-room-for-their-merges.md) is for.
