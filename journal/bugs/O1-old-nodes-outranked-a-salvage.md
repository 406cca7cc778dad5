# O1. Nodes that returned after a salvage undid every write made since

Area: log. Kind: bug. State: fixed in part.

**Found by** a model testing the operator's tools.

**How it showed.** etcd was lost while all nodes were off. New nodes were salvaged and loaded with 2,000 keys. When the old nodes started, all 2,000 keys had their old values again, and status said `Healthy`.

**Cause.** With nothing known, the salvage began at epoch 1, index 1 and manifest version 0. `Shards::Adopt` takes the highest epoch number that any node reports, which was the old one.
Three more things would have gone wrong had the epoch won: an old node drops, and acknowledges, records below its former trim; its old tree fits any read's window of positions; and its old manifest passes for the newest.

**Fix.** This file holds the design that R11, D9, X3, W6 and O11 share; [the manual](../details/salvage.md) has the rules.

- The salvage's epoch is numbered by the leader's wall clock, and its first index and manifest version follow from that number (`cluster/salvage_rank.h`). A salvage that knows no active epoch now goes the same way as any other.
- A node that meets a new mark takes its trim back.
- Each deep read of a salvaged shard carries a `Descent`: the manifest versions that belong to the present history. A holder's tree of any other version does not answer, even if the holder has yet to hear of the salvage. A backup asks the same of its own tree.

| Way to outrank | Why, or why not |
|---|---|
| A fixed leap, as indexes had | Two salvages that both know nothing land on the same numbers, and the older has had time to get ahead. |
| A counter of salvages in the controller's folder | That folder is lost in the same disasters. |
| Making `Adopt` prefer any salvaged epoch | Members, seals and holders all compare epoch numbers too. |
| The wall clock | Chosen. A wrong clock matters only between two salvages of which the second knows nothing of the first. |

**Tests.** `OneShard.WritesAfterASalvageOutlastNodesThatEtcdHadForgotten`, `SalvageMark.*`, and `models/salvage.pml` (1.2 million states; `NO_RANK_BY_CLOCK` gives this bug in 8 steps).
`Disaster.*` takes most nodes away at random, at times with etcd, salvages, writes, and brings them back. It was run on 400 seeds, and keeps 24.

**Cost.** After a salvage, epoch numbers have 13 digits, and a position takes 9 bytes on the wire where it took 6. Fields were added at the ends of structs; there is no new version. Speed was not measured.

**Old nodes that still run.** One of the random seeds showed a backup that disagreed with the owner: all three members of the old epoch had only been cut off, and found each other before they found the controller. They went on
acknowledging writes even when they could reach a merge node that knew of the salvage, since only a follower's refusal ended an epoch. Now an owner that hears no controller asks its shards' other holders twice a second for a later active epoch (`log/recovery/lookout`), and stops if there is one.
That costs one message to each such holder while the control plane is down. The test is `OneShard.MembersThatWereOnlyCutOffStopOnceTheyReachAHolderThatKnowsOfTheSalvage`.

## Old nodes that reach nobody

We first held that this had no fix. Take two runs, in which a shard's nodes and one client reach each other and nothing else. In one the controllers are down. In the other they are up beyond a cut, and an operator
salvages. The old nodes can't tell the two apart, and we had promised that they serve for ever in the first. The argument was right, and the promise was the wrong one to keep.

**Fix.** Owners hold [a lease](../owner-lease.md) of 16 minutes, which the salvage waits out. **Tests.** `Lease.*`, `test_lease.py` and `models/lease.pml`.

## Old nodes that can be asked

An operator could say `--switched-off` of a node that ran, and a second control plane on an etcd of its own waited out a lease that the first went on renewing.
We had filed both as undetectable. But a node that does not *report* to a leader may still *answer* it, and nobody had asked.

**Fix.** A salvage that accepts a loss calls each silent write node every 3 s (`control/lease/survivors`). If another leader has just answered that node, the salvage is refused.
With `--switched-off` it waits while such a node answers at all, or while other controllers vote for its lease. Controllers' folders now keep the nodes' addresses for this call alone, and
`prepare-image --copy` clears them. It costs such a salvage up to a second.

**Tests.** `Copy.OfAControllerOnAnEmptyEtcd*` and `Lease.NobodyIsBelievedThatANodeIsSwitchedOff*`.

**What is left.** A node that no controller of the salvaging side can reach looks exactly like one that is switched off, so the operator's word and one etcd for each cluster are assumptions.
`KnownWithNoMemory.ASecondControlPlaneSalvagesBesideALivingFirstThatItCannotReach` and `NodesThatNobodyReachesAreSaidToBeSwitchedOff` (KN3) are expected to fail.
For the first, no message passes between the two sides. So the first sees a healthy cluster, and must serve. The second sees what it would if the first had burnt down with its etcd, when `--accept-loss` must free the shards.
No wait helps, since the first renews its leases for ever. Only something that both sides reach could choose, and that is the one etcd.
For the second, take a run in which the nodes are off and one in which they are cut off. The leader sees the same in both, and the flag promises to go on at once in the first.
The cut-off nodes see what they would if every controller were down, when they must serve for 15 minutes. So one of those two promises would have to go.
Believing the flag only where the host refuses connections would gain nothing: a machine that is switched off refuses none, and a firewall can.

**The marks.** `--switched-off` also skipped the wait until the controllers had stored the salvage's marks, which was part of the same wait. A power cut just then, with a loss of etcd, could let the old history go on.
The salvage now waits until every controller that answers has them. The test is `Lease.EvenWithNoLeaseToWaitForASalvageWaitsUntilItsMarksAreStored`.
