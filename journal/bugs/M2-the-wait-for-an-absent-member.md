# M2. The wait for an absent member was too long after a change of leader, and too short after a second power cut

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the rule for [an absent member](../absent-member.md). Nothing was lost, and no release had it.

**How it showed.** On real processes, the leading controller was killed 2 s before the wait ended. The shards served after 91.5 s, where 90 are promised. A leader that changed every 40 s would have kept them waiting for good.
In the simulator, the nodes lost power again during the wait, and the leader did not. It gave its waiver while no node ran. So the shard went on as soon as two members were back, though the third was only seconds behind.

**Cause.** The count began with the first report that the leader heard. It lived only in that leader's memory, and nothing but a new epoch ended it.

**Fix.** The owner counts too, and reports its figure, so the count outlasts a change of either. It begins again after 15 s with no confirmation. The waiver takes a report from after the count has run out.

**Not chosen.** A shorter wait, which only a single change of leader would fit into. The owner's count alone: an owner that is slow after a power cut may be replaced more than once.

**Test.** `AbsentMember.IsAwaitedNoLongerIfTheLeaderChanges` and `AbsentMember.IsAwaitedAnewAfterASecondPowerCutThatSparesTheLeader`.
