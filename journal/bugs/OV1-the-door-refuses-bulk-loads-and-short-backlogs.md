# OV1. The door refuses bulk loads, and backlogs that a gateway should wait out

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model reading the door against the promises, and then shown on real processes and in the simulator. **Fixed** before any release, but for a surge of nothing but writes, which is **open.**

**How it showed.**

| Case | Refused before | After |
|---|---|---|
| Eight Python programs each print a million writes into `redis-cli --pipe`. The cluster has one core of a busy machine | 1,761,578 | 0, in the same 16 s |
| A gateway is frozen for 5 s at half the capacity (simulated) | 2,127 | 0 |
| Three times the capacity for 2 s through a gateway, whose deadline is 10 s (simulated) | 990 | 0 |

**Cause.** A gateway's door refused after 2 s. Any 32 inputs under 16 KiB showed a pace, which a generated load has. And a door counted its own freeze as waiting.

**Fix.**

- A gateway starts refusing only when a connection has been behind for its whole deadline. A timeout of 10 s would not do, since 32 MiB of input is less than that on a fast cluster, and nothing would ever be refused.
- Meanwhile a client's requests in flight stop growing. Otherwise 6 s of work queued at the node, and waits passed the deadline. Our first limit ended whenever the measured wait fell to zero, which it does for moments, so it now lasts half a second.
- A connection that has only written starts no refusals, and neither do inputs in blocks. The size of inputs alone was our first try: an unbuffered generator sends single commands, and 696,109 were still refused.
- A door that has stood still for its timeout starts counting anew.

**Later.** A bulk load was still refused while other clients were. Now the door never refuses a connection that has only written. While it refuses others, a gateway lets such a connection have 64 commands under way, so that its queue at the nodes does not get all others refused.

**What is open.** A surge of nothing but writes, from clients that give no name, is slowed and not refused. `Overload.BulkLoadsThatComeLineByLineAreOnlySlowed` sends exactly the bytes of such a surge, at the same times, and must get no error.
No door can do both, and refusing ruins the load. So `test_a_surge_of_nothing_but_writes_is_refused_in_time` is expected to fail. A client chooses refusals with one `PING`.

**Tests.** `Clients/OverloadedGateway.*`, `Clients/Overload.*AreOnlySlowed`, `AtTheDoor.AFreezeIsNoOverload`.
