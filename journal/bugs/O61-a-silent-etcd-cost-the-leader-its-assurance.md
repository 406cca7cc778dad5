# O61. A short silence of etcd cost the leader its assurance

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the runbook's two machines and a third controller.

**How it showed.** The machine that held etcd's own leader died, and was replaced. In 4 of 12 such deaths every shard then waited for `salvage --accept-loss`, though the survivor had every write.

**Cause.** A leader ends its term when etcd has not renewed its lease for 2.5 s. It then forgot which epochs were its own, and only that lets one machine go on ([R25](R25-two-machines-and-one-death.md)).
etcd's election takes 1 to 2 s. The client added to that, as any error sent it to the next member, which could be the dead one.

**Fix.** The client keeps away from a member that fails the survey of each second. And a term that ends in silence leaves its claim in etcd, and its own epochs to the same controller's next term (`control/state/legacy`). That term gets them on three conditions:

- Its claim replaced the old one by compare-and-swap. So nobody else has led in this etcd's history.
- Most of etcd's members read the new claim over connections that were open before the silence. A restore restarts them, so there was no other history.
- The shard's record in etcd has all that the old term published.

| Idea | Verdict |
|---|---|
| Keep the term until etcd says that the key is gone | It forks. A second leader goes on with one machine, etcd is restored to a snapshot with the first one's key, and the first goes on with the other. The simulator showed this when the second condition was not in force. |
| Wait longer than 2.5 s | It widens that window, and a leader that is cut from etcd holds its nodes for longer. |
| Ask one member | It may have been cut off along with the leader, and win etcd's election once the other two are restored. |

**Tests.** `TwoMachinesAndAThirdController.GoOnWhenEtcdFallsSilentAsOneDiesAndAgainBeforeItIsReplaced`, `TwoMachinesAndTwoLeaders.TheFirstGivesNoAssuranceWhenItReturns`, `RealEtcd.AttestsAKeyUntilItRestarts`,
`EtcdAnswers.OnlyMostOfEtcdsOwnMembersCanAttest` and `EtcdAnswers.MembersThatFailTheSurveyAreNotAsked`.

**Cost.** No format or message changes. A resumed term asks each member one question, and only if a log lies on two machines. The proof needs `--etcd` to name the members themselves: a proxy that keeps its
connections open across a restore of an etcd of one member would defeat it.

**What is left.** The epochs are still forgotten if the controller restarts, if its lease expires while etcd works without it, if most members restart, or if one that is needed is frozen for over 9 s, which closes its connection.
They are also forgotten if another controller takes the key first, which it may when the surviving machine has most of the nodes.
