# R25. On two machines, one death took an accepted loss

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed.** Two machines each ran every role. One died and a third joined. Eight of 16 shards stayed down, and a plain salvage freed none, though the survivor had every write.

**Cause.** The witness is the shard's merge node, even on a member's machine. So one machine held two of three seals, and only the other could be lost.

**Fix.** The leading controller stands in for the third machine, as [O13](O13-two-members-waived-in-turn.md) describes. Either machine is enough while its record is unbroken.

**Test.** `TwoMachines.GoOnWhenADeadOneIsReplacedAlsoUnderALaterLeader`.

**Cost, and what is left.** If the leader dies with the machine, every shard waits for `salvage --accept-loss`, where half went on before. An operator is needed then in any case, since no write is taken until a new machine joins.
It does not happen if the leader runs on the third machine that etcd needs. `test_two_machines_go_on_when_one_dies_with_the_leader_and_is_replaced`, in `tests/known`, is expected to fail.

The survivor and a new leader see the same in two runs: one in which the other machine has just died, and one in which it went on with a new partner, after which etcd was restored and both went silent. Going on is right in the first and forks the second.
So a fix needs a third party whose memory can't go back unnoticed. These were only reasoned about, and none was built for lack of time:

| Idea | Verdict |
|---|---|
| Let the witness's machine go on alone, and put the witness away from the leader | It forks: the leader's machine goes on alone, etcd forgets, and the other does the same. |
| Let a follower that polled etcd all along inherit the assurance | It rests on a clock, and etcd's own election leaves a gap just when a machine dies. |
| The same, proved by a connection to etcd that has never closed | Sound without a proxy, as a restore restarts etcd. It needs a standing connection to every member. |
| Have the leader tell a majority of controllers before it activates on one machine's word | Sound with three controllers, and needs no disk. Each restart of one must start new epochs. This is the best. |
