# R25. On two machines, one death took an accepted loss

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed.** Two machines each ran every role. One died and a third joined. Eight of 16 shards stayed down, and a plain salvage freed none, though the survivor had every write.

**Cause.** The witness is the shard's merge node, even on a member's machine. So one machine held two of three seals, and only the other could be lost.

**Fix.** The leading controller stands in for the third machine, as [O13](O13-two-members-waived-in-turn.md) describes. Either machine is enough while its record is unbroken.

**Test.** `TwoMachines.GoOnWhenADeadOneIsReplacedAlsoUnderALaterLeader`.

**Cost, and what is left.** If the leader dies with the machine, every shard waits for `salvage --accept-loss`, where half went on before. Letting the witness's machine go on alone as well
would fork the log when etcd goes back. Controllers that kept seals on their own disks would close the gap, but they have no such store.
