# X17. Holders that were replaced while briefly down were not brought back, and their shard could not be read

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** With `backup_copies=1`, a shard's merge node and backup were killed and started again 8 s later. The shard stayed with their blank successors. After a few writes and a change of owner, its keys got `-CLUSTERDOWN` until
the copy had reached it, which took 110 s at the test's cap and would take hours at real sizes. All that time status said "at risk of loss", with every node up and every file on two of them.

**Cause.** As in [H13](H13-draining-holders-left-too-early.md), a former holder gets no manifests, so no tree was whole at `covered`. The anchor of that fix had to be a *draining* node.
The false verdict had a cause of its own. A holder calls a file unfindable once each source has failed twice, and it forgot those failures only when the file's next turn came, behind all the other files.

**Fix.** Placement first chooses the holders as it would anyway. If none that stays is whole, it chooses again around an anchor, which may now be any node that works and still keeps the files. The owner's report names those,
so a new leader knows them too. The leader also remembers who has been whole and not been released since, and prefers such a node. A new leader that finds nobody whole supposes it of them all. That covers, with no case of its own, a whole holder that placement is about to drop for
any other reason, as in [O31](O31-a-dead-merge-node-stopped-hand-offs-in-two-zones.md). A holder forgets a file's failures when one of its sources is heard from again.

**What failed first.** A test was written that draws random conditions, lets no copy end, and demands that placement come to rest. It found eight ways for two nodes to take turns as the anchor for ever, within 30,000 seeds. Most had one root:
the anchor took another node's place, and that node then became a candidate. So a node that would displace another now needs the better claim, and one with a broken link to the other holders is not brought back.

**Tests.** `ReturningHolders.OneIsListedUntilASuccessorIsWhole`, for either holder, both, and either under a new leader. `ReplacedHolders.TheirFilesAreNotCalledLostOnceTheyAreBack`. `AnyConditions.GiveAnchorsThatComeToRest`.

**Cost.** Up to two more epochs for such a shard, and one backup beyond `backup_copies` for a while. A merge node that returns takes its shard back, so what its successor had copied is wasted. Not measured.

**A hole in the fix.** The leader could not tell that a former holder had returned on an empty disk. A tester started such a backup 5 s before the former merge node that had the files. The backup stayed the anchor,
and after a change of owner every deep key got `-CLUSTERDOWN` until the copy arrived, while status counted the shard as serving. Now a holder whose first report shows no deep file loses its claim (`Fleet::NoteEmptyDisk`).
`EmptyReturningHolder.IsNotPreferredToOneWithTheFiles` has both orders. It needs no new field, and costs one pass over the shards for each such start.

**A second hole.** A holder that had lost only some of its files kept its claim, and once it was listed it won every tie. The leader can't know which files a node has until it gives it a place. So it now notes each process that has had a place
and has lacked files there, and prefers a claimant that it has not tried. That list only grows while the processes run, so anchors still come to rest. Taking the claim away would not do: with no claim left, all are supposed whole again, and two would take turns.
The test is `EmptyReturningHolder.NorIsOneThatLacksOnlyItsLargeFiles`.

**With no whole holder.** If no single node has all of a shard's files, some reads are refused until one has copied the rest. Status counted such a shard as serving, since it asked only whether a holder was up. It now needs one that the owner does not call lacking,
and `salvage` claims no success without one. The first second of an epoch is excused, as its owner has yet to hear the holders. `ReplacedHolders.AShardDoesNotServeWhileEachHasOnlySomeOfItsFiles` failed before.
