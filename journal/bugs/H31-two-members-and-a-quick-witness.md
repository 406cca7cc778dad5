# H31. With two members, a planned change and a dead controller stopped shards

Area: log. Kind: bug. State: fixed.

**Found by** a model that tried to break the fixes of [H4](H4-a-planned-move-and-a-dead-leader.md) and [H28](H28-an-old-etcd-and-a-lost-machine.md). The latter caused it.

**How it showed.** Logs had two members and a witness. A node was added, and the controller died during the change. If the witness answered its seal before the second member, 8 to 16 of 16 shards refused until a controller led again.

**Cause.** Since H28 an owner of such a log goes on alone only if both members vouched. But it decided on the first two answers, and never counted the third. The log tests' helper had been loosened to accept just that race.

**Fix.** The owner waits, for up to 1 s, for a second member that is up and stays in the log. The helper again demands that it then serves alone.

**Test.** `Rollback.AnOwnerOfTwoMembersGoesOnAloneThoughTheWitnessAnswersFirst`. The tester's three cases on real processes pass.

**What failed.** Waiting for every second member held up changes that replace a silent one, which two tests showed.

**Cost.** None when the member answers. **What is left.** A change that drops the second member can still need a controller to end.
