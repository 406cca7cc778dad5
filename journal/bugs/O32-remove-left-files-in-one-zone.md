# O32. `remove` of a zone's merge node left files in one zone, and reported success

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** In the cluster of [O31](O31-a-dead-merge-node-stopped-hand-offs-in-two-zones.md), a merge node was removed. From the first 0.1 s, four shards had all their holders in the other zone. The node deleted its copy, and
`remove` exited with 0. That zone was then destroyed, and 1,005 of 16,000 acknowledged keys read nil. So the fix of [O7](O7-remove-let-all-files-go-into-one-zone.md) was incomplete: it asked whether a second zone had a node, and not whether each shard used it.

**Cause.** An owner releases a former holder once the listed holders are whole, and asks for two zones only if those span two. That is sound only if placement never lists one zone while it could list two.
It did, since it took no backup of the other zone (O31), and dropped a draining holder whatever came after it.

**Fix.** Placement takes that backup. If it can find no successor in a second zone, the draining holder stays listed, or returns if its successor fails. A listed node is never released, and `remove` does not end while a placement names it.

A seed then met a machine of which only one node had restarted with a zone. Such a merge node can share a zone with every other holder though those span two, so the drain could have been allowed and never have ended.
The refusal now asks the question for each remaining node (`Zones.NoDrainBeginsThatAHalfRenamedMachineWouldKeepFromEnding`).

**Considered and dropped.** The first idea was a guard in the owner: release no former holder that is the last of a second zone. But a former holder gets no new files, so what was written during the drain would still have been in one zone.
And owners don't know `least_zones`, so a removal that the operator has allowed would never have ended.

**Tests.** `TwoZonesWithBackupsToSpare.TheFilesStayInBothWhileAMergeNodeIsRemoved` looks at every placement every 20 ms of the drain, and at the disks when it has ended. Every seed with zones now ends with such a removal; with the old placement, 18 of 600 short seeds with no fault fail there. A first version looked only at the disks afterwards, and caught nothing in 300 seeds. `SecondZone.ItsLastHolderDrainsOnlyIntoANodeOfThatZone`, `SecondZone.ADrainingHolderReturnsWhenItsSuccessorFillsUp`.

The seeds' operator used to set `least_zones=1` on any refusal that named it, so a false one went unseen. It now does so only if the simulator knows the node to be the last of a second zone. Any other such refusal must end with the faults.

**Cost.** Such a `remove` ends later, as it waits for the backup's copy too. Not measured. It keeps two zones and not three: a third is restored by the balancer, perhaps after `remove` has ended.
