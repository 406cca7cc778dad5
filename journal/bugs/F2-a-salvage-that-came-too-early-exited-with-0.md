# F2. A salvage that came too early exited with 0

Area: control. Kind: bug. State: fixed.

**Found by** a model that traced a [rare failure](../tests-that-fail-now-and-then.md) of `LeaseUnderFaults`. That failure was the test's fault, and this bug lay next to it.

**How it showed.** In the simulator, a shard was stuck, and its old owner served beyond a cut. The controllers restarted, and we asked for a salvage every millisecond. In one draw of six, for about two seconds,
the answer was "No shard is stuck, so nothing was changed", which exits with 0. A change of leader is just when a waiting salvage says "Run it again". A script that did so would have taken the shard for freed, and the old owner for stopped.

**Cause.** A shard shows as stuck only once its new owner has said what it waits for, or has been silent for 5 s. The exit code spoke only of the shards that showed as stuck.

**Fix.** A salvage also exits with 1 if any other shard does not serve, and says how many. It frees the same shards as before.

**Not chosen.** Waiting until every shard either serves or is stuck. In a large cluster some shard is always changing hands, so that wait would need a limit, and then this answer anyway.
The price is that a salvage which meets an ordinary failover or move exits with 1, and has to be run again.

**The first second of a cut.** The leader then still counted the shard as serving. A salvage now begins with a [muster](D2-healthy-with-a-holder-down.md#the-first-second-of-a-fault), and counts a shard only if its owner and enough members answer.
A cut between members that both still reach the leader shows only once they report it.

**A stuck shard that is placed anew.** A fault test once failed because its salvage came just after such a change. Status had advised it, and it answered that the shards "wait for something that a salvage can't give".
For shards that were stuck before, the order now waits up to 3 s for the new owner's word.

**Tests.** `EarlySalvage.*`, `Lease.ASalvageClaimsNoSuccessWhileItIsTooEarlyToTell`, `ThreeHolders.ASalvageClaimsNoSuccessJustAfterACut`.

**Seen to fail** at a999a71e in a build in which a salvage does not wait for new owners (`EarlySalvage.*`).
