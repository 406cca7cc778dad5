# H28. With two members to a log, an old etcd and one lost machine can need an accepted loss

Area: log. Kind: bug. State: fixed.

**Found by** a model running the simulator with its faults narrowed:

```sh
build/release/tests/tercet_sim --seeds 1-1200 --faults wipe,etcd-old,split-forget,kill,blackout,replace,zone-loss
```

**How it shows.** Two or three of 1,200 seeds end with a shard that waits for a machine which is gone for good, and status offers only `--accept-loss`. No answer is wrong. Release 0.2.0 passes all of 2,400 such seeds,
and 8,000 seeds with every kind of fault did not show it. In both seeds that were read, the write nodes share a machine, the nodes were partitioned, and etcd went back under a new leader.

**Cause.** A leader that had not heard a shard's merge node named no witness, for fear that an old etcd listed a process whose disk was gone. The fix of O13 then gave such a log only two parties, and after a change of leader nobody could
assure the survivor that the other was never sealed alone. A build that printed each unfenced epoch showed a blanked witness in all five failing seeds of 2,400, and its merge node was sound.

**Fix.** Two parts.

- The witness is named whether or not it was heard. If it answers without vouching, the epoch counts as one on two machines, so the stale process that the old rule feared costs what it did. For that, the leader's assurance must cover
  every successor that one member never saw. So the owner of a log of two members activates an epoch alone only if both members vouched.
- A proposal that all members but one lack has never been active, and has no successor to find. It is abandoned on the word of members that know their logs, and on any voucher's word with a plain salvage. Such proposals were made while a
  shard waited after a power cut, and one lost member then blocked the shard for good.

**Tests.** `StaleMerger.ThatWasOnlyUnheardIsStillAWitness` and `Fencing.AProposalWithNoWitnessThatNeverOpenedCostsNoAcceptedLoss`, each seen to fail without its part, and two in `Succession.*`. `models/epoch.pml` has the second rule.
With it, the searches of a restart, an empty disk, an old image and a forgetful etcd pass for two members, and the last of those for three. No model has a witness and an assurance together.

**What failed.** The second part alone, which was guessed from the log of one seed: 4 of 2,400 seeds still failed. With both, all 2,400 pass.

**Cost.** When one of two members dies and the owner stays, the shard waits for the controller's write to etcd, as after any other change of owner. Not measured. Two log tests expected the shorter way there, and now play the controller.
Owners of 0.2.0 still take it.

**What is left.** With no merge node up at all, a log of two members has no witness, and is in the position of [R25](R25-two-machines-and-one-death.md).
