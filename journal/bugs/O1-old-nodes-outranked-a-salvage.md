# O1. Nodes that returned after a salvage undid every write made since

**Found by** a model testing the operator's tools.

**How it showed.** etcd was lost while all nodes were off. New nodes were salvaged and loaded with 2,000 keys. When the old nodes started, all 2,000 keys had their old values again, and status said `Healthy`.

**Cause.** With nothing known, the salvage began at epoch 1, index 1 and manifest version 0. `Shards::Adopt` takes the highest epoch number that any node reports, which was the old one.
Three more things would have gone wrong had the epoch won: an old node drops, and acknowledges, records below its former trim; its old tree fits any read's window of positions; and its old manifest passes for the newest.

**Fix.** This file holds the design that R11, D9, X3, W6 and O11 share; [the manual](../../docs/salvage.md) has the rules.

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
acknowledging writes even when they could reach a merge node that knew of the salvage, since only a follower's refusal ended an epoch. Now an owner that hears no controller asks its shards' other holders twice a second for a later active epoch (`log/lookout`), and stops if there is one.
That costs one message to each such holder while the control plane is down. The test is `OneShard.MembersThatWereOnlyCutOffStopOnceTheyReachAHolderThatKnowsOfTheSalvage`.

## What is left, and why no fix is possible

Take two runs. In both, all of a shard's nodes and one client can reach each other, and nothing else.

1. The controllers and etcd are down.
2. They are up, beyond the cut, and an operator gives the shard to new nodes with `salvage --accept-loss`.

No message crosses the cut, so the old nodes do the same in both. In the first they must go on acknowledging writes, for any length of time: that is the promise that reads, writes and merges go on while the control plane is down. So they do in the second.
The other side can't help. To the salvage, nodes beyond a cut look like nodes that are destroyed, and for those it must end.

| Idea | Why it is no fix |
|---|---|
| A lease that the salvage waits out | It ends the promise of the first run. |
| An owner stops when it hears neither a controller nor some holder | It helps only if the cut parts the shard's own nodes, and leaves the two runs as they are. A merge node's death would then stop writes while the control plane is down. |
| Keeping the old side's writes when the cut heals | Two histories of one key can't be joined. Their records are set aside for the operator. |

So the runbook says to switch old nodes off, and the seeds never leave an old owner running together with another member. `test_members_that_are_cut_off_take_no_write_after_a_salvage`, in `tests/known`, is the second run, and is expected to fail.
