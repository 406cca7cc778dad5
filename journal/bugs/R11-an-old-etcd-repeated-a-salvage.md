# R11. An old etcd repeated a salvage, and dropped later writes

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and shown on real processes by a model testing the core.

**How it showed.** After an accepted loss, 200 writes were acknowledged. etcd came back on a snapshot from during the salvage, while the new members were away. With no command, all 200 read nil.

**Cause.** A new leader took the waiver from the stored proposal, and copied it into its own. So whoever could write to etcd could also order a loss.

**Fix.** A waiver lives only in the leader that heard it from an operator. A stored proposal with no such word behind it has *lapsed*: it is not sent to nodes, is not activated, and is replaced.
A waiver that accepts a loss also lapses if another node goes down before the epoch is active, since the operator accepted only the loss that was named.

That alone would have made things worse. The replacement is numbered above the lapsed proposal, so if the nodes that had been given up returned first, their history would have outranked the salvage. The two
share no party, so no seal would have told. A proposal therefore carries an earlier leader's salvage as `unsettled`, and must seal it too.

The Spin model then found that adopting an older epoch from a returning node dropped `unsettled` along with the proposal, and kept its high number (`NO_SEAL_AFTER_ADOPTING`, 12 steps). The simulator showed the same. It now outlives an adoption.

**Tests.** `OneShard.AnOldEtcdDoesNotRepeatASalvage`, `OneShard.NodesThatASalvageGaveUpDoNotGoOnWithoutItWhileEtcdKnowsOfIt`, `OneShard.NorDoTheyIfItBeganFromAnEmptyEtcd`, `OneShard.ASalvageIsCalledOffIfAnotherNodeGoesDown`, and `models/salvage.pml`.

**Cost.** If the leader changes, or a node falls, in the two seconds or so that a salvage takes, the operator must run it again, though the command has exited with 0.

**What failed.** At first every node that was not yet counted down was counted on. Just after a controller's start that includes the very nodes that the salvage names, so on real processes it called itself off 0.1 s later. Only nodes that are reporting count now.
