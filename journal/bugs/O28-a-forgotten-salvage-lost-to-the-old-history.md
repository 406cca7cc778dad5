# O28. Once etcd was lost, the history that a salvage gave up could fork or win

Area: log. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of O1.

**How it showed.** After `--accept-loss`, 300 keys were loaded again. The cluster was stopped, etcd was emptied, and the nodes that had been given up started before the salvage's own.

- With a merge node up that had the salvage's manifest, the old members served old values, and acknowledged 300 writes that later vanished. Release 0.2.0 does that too.
- With one old member away, a plain salvage said "Nothing is given up", and its rank by the clock undid every write since the first. The fix of O1 caused this one.
- A spare that the salvage had only sealed refused with that epoch's number, and the old history went on above it. Release 0.2.0 does that too.

**Cause.** Nodes told a new leader only of epochs that their logs knew to be active. A holder's saved epoch and a sealed node's proposals reached nobody, or only as a bare number to outbid.

**Fix.** Nodes report those as *traces*, with their epochs. A trace that is a salvage's leap beyond all that the leader knows becomes the shard's unsettled epoch, which every later proposal must fence. That
mechanism was there for a salvage that etcd remembers. A holder knows no members, so its trace gets one that never answers. It ends when a node reports that epoch or a near one, or with a salvage that accepts a loss.

**Tests.** `OneShard.AMergeNodeThatSawASalvageStopsTheHistoryThatWasGivenUp` and `OneShard.ANodeThatASalvageOnlySealedDoesNotLiftTheOldHistory`. All three real cases pass. No new tester has tried this fix, and the Spin model does not have it.

**Cost.** One more field in a check-in. If etcd forgets a salvage that never opened, and its nodes are gone, the shard needs another.

**What failed.** The first build changed nothing, since the leader takes a node's epochs in two places and the traces were added to the rarer one. Both now call one function.

**With every trace away.** The old history still went on if no node that knew of the salvage was up. Controllers now [keep a mark](../details/lease.md#what-controllers-keep) of each accepted loss in their folders, and a new leader
takes it as a trace. One whose folder is blank gets it from the others. The test is `Keepsakes.StopAHistoryThatWasGivenUpThoughNoNodeThatIsUpKnowsOfTheSalvage`.

**With every controller blank too.** We had held that nothing could tell. Since 0.5.0, [a control plane that remembers nothing waits](KN4-a-blank-control-plane-guessed.md).
