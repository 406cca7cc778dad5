# O13. A plain salvage that gave nothing up brought old values back

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** With no merge node up, one of two members died and was waived, and the keys were overwritten. Then etcd was lost, and the waived member started without the other.
A plain salvage exited with 0, and all 200 keys read old. No disk was lost.

**Cause.** Finding an epoch that etcd forgot rests on any two proposals sealing a common party. "All but one of the parties" is one of two, and two such sets need not meet.

**Fix.** One design serves this, [R25](R25-two-machines-and-one-death.md) and [H2](H2-an-orderly-stop-and-a-lost-disk.md). Answers are counted by machine, and two machines are always enough.
Where the parties span only two, one is enough only with the leader's *assurance*, which is part of the proposal:

- *Unbroken:* this leader proposed and activated the active epoch. It has then seen every successor that a controller activated, whatever has become of etcd.
- *All heard:* every listed node has told it of its epochs. That is enough only if the other machine answers too, without vouching.

Three more rules keep that true. An owner activates such an epoch's successor alone only if both members vouched. A new leader never activates a proposal with another's assurance. And it
starts an epoch of its own while both members are up.

**Tests.** `Rollback.EachOfTwoMembersCannotBeWaivedInTurn`, `Rollback.AMemberAndAWitnessOnOneMachineAreNotEnough`, `TwoMachines.DoNotForkWhenEtcdForgetsThatOneWasReplaced`, and
`NO_UNBROKEN_RECORD` and `NO_BOTH_FOR_GUESS` in `models/epoch.pml`.

**Cost.** On two machines, if one is lost together with the leading controller, or does not return from a stop of the whole cluster, its shards need `salvage --accept-loss`, though the survivor has every
write. Before, half of them did. Each change of leader costs such shards one epoch change.

**What was weighed and dropped.** Trusting etcd's record unless it was rebuilt would have passed the case, but a restored snapshot looks like any other record. Asking only that all listed nodes be heard
fails when the snapshot is older than the node that took the dead one's place.

The first version let an owner activate alone once both members had *answered*. The model found a fork in it with one lost disk: a later proposal seals only one member, that member returns
empty, and the earlier proposal's late seal is then answered.

**A silent node that etcd does not list.** *All heard* could be fooled by three faults together: an old etcd, a lost disk, and a silent node that had joined after the snapshot. Controllers now
[keep the list of nodes](../details/lease.md#what-controllers-keep) in their folders. The tests are `TwoMachines.WaitForASilentOneThatAnOldEtcdDoesNotList` and `Keepsakes.*`.

**With every controller blank too.** Since 0.5.0, [a control plane that remembers nothing waits](KN4-a-blank-control-plane-guessed.md).

Nodes of 0.2.0 still count a member and a witness on one machine as two, so the rule is whole only once every write node is upgraded.
