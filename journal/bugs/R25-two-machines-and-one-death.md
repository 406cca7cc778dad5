# R25. On two machines, one death took an accepted loss

Area: log. Kind: bug. State: fixed in part.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed.** Two machines each ran every role. One died and a third joined. Eight of 16 shards stayed down, and a plain salvage freed none, though the survivor had every write.

**Cause.** The witness is the shard's merge node, even on a member's machine. So one machine held two of three seals, and only the other could be lost.

**Fix.** The leading controller stands in for the third machine, as [O13](O13-two-members-waived-in-turn.md) describes. Either machine is enough while its record is unbroken.

**Test.** `TwoMachines.GoOnWhenADeadOneIsReplacedAlsoUnderALaterLeader`.

## When the leader dies with the machine

Every shard then waited for `salvage --accept-loss`. The survivor and a new leader see the same in two runs: one in which the other machine has just died, and one in which it went on with a new partner, after which etcd was restored and both went silent.
Going on is right in the first and forks the second. So a fix needs a third party whose memory can't go back unnoticed.

**Fix.** The leader is such a party, if it runs on neither machine. So a leader that shares a host with nodes makes way for a controller that shares none (`control/handover`), once it has had logs on two machines for 2 s and no shard is changing.
etcd needs a third machine in any case. Hosts are compared by the addresses that the processes advertise, and by the machines' names. No rule of the epoch change is touched, so no safety rests on it. The successor must [show that it could lead](X25-the-lead-went-to-a-controller-that-could-not-lead.md).

| Idea | Verdict |
|---|---|
| Let the witness's machine go on alone, and put the witness away from the leader | It forks: the leader's machine goes on alone, etcd forgets, and the other does the same. |
| Let a follower that polled etcd all along inherit the assurance | It rests on a clock, and etcd's own election leaves a gap just when a machine dies. |
| The same, proved by a connection to etcd that has never closed | Sound without a proxy, as a restore restarts etcd. It needs a standing connection to every member. |
| Have the leader tell a majority of controllers before it activates on one machine's word | It also needs a controller on a third machine, and would outlast that one's restart too. But controllers have no agreed list of each other, so a majority is not defined, and a leader of 0.2.0 tells nobody. |
| Keep the assurance in the controller's folder | That folder is restored along with etcd. |

These were only reasoned about. We went through them again once controllers had keepsakes. With one controller, a majority of keepsakes is its one folder, and an image of that machine takes the folder and etcd back together.
Every process that is left then has the very state that it has in the run where the other machine has just died. No rule can go on in one run and wait in the other, so the wait stays.

**Test.** `TwoMachinesAndAThirdController.GoOnWhenOneThatHadWonTheElectionDiesAndIsReplaced`, in the simulator. On real processes a tester saw 10 of 10 such clusters outlive a machine.

**Cost.** Such a cluster has one or two more elections after it starts, and each costs its shards an epoch change. The controller that made way does not stand for 10 s. If the third controller answers and can't lead, the others try again after twice as long each time.

**What is left.** The shards still wait for `--accept-loss` if the leader's term ends between a machine's death and its replacement, or in the seconds before: when no controller runs on a third machine, or when that one restarts or
loses its key. A short silence of etcd [does not count](O61-a-silent-etcd-cost-the-leader-its-assurance.md). No process then remembers enough to tell the two runs apart. `test_two_machines_go_on_when_one_dies_with_the_leader_and_is_replaced`, in `tests/known`, has a single controller, and is expected to fail.

**An attempt at that.** [A patch](../patches/one-side-goes-on.patch) keeps the leader's own epochs in the keepsakes, from which its successor inherits the assurance. A cluster then outlived the death of one machine together with the leader.
But with etcd and the controller's folder back on one image, the machine that had been cut off went on too, and acknowledged writes read old. That took no salvage and no lost disk.
The patch has both tests, and the second passes without it. `TwoMachines.ShowNoOldValueAfterAPlainSalvageThoughTheControllerIsOnAnOldImageToo` failed as well. So it trades a wait for a wrong answer, and is not used.

## The same on three machines, with no witness

Seed 5 of `FeedSeeds` once never became healthy, on a build whose timers differed a little. We first suspected the controller, which had rebuilt an empty etcd among blank nodes. The seals showed otherwise.
The cluster had one node of each role. Its merge node was down when the last epoch began, so that epoch had two members and no witness. Then every machine lost power, etcd was wiped, and the backup's log was damaged.
The owner vouched for its disk, but had restarted, and the leader was new. So nothing could rule out a successor that only the backup's disk and etcd had known. The shards waited for `--accept-loss`, and status said so.

No rule was changed. To name the absent merge node as a witness would help here, but a proposal would then need its seal while it is down, or could not count on it. That was not tried.
The random faults can still reach this case, and a test that demands health then fails. `ALogWithNoWitnessLosesADiskInABlackout`, in `tests/known`, shows it with an etcd that is whole. With the merge node up, a plain salvage frees the shard.
