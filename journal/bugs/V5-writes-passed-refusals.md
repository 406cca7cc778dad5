# V5. Writes passed refusals (also V6, SU4, SU5 and HI3)

**Found by** a model acting as tester. **Fixed in part.**

**How it showed.** A `DEL` was applied behind a `SET` of its key that was refused for memory (SU4) or for a full disk (HI3). The end of a long pipeline passed a `-CLUSTERDOWN` at its start (SU5). The history checker had been taught to excuse such cases (V5).

**Cause.** A bar lasted 250 ms, whether or not the gateway was reading. Some refusals raised none, or one that ended at once, and a barred write renewed nothing.

**Fix.** Every refusal for load or an outage raises a bar, on all slots if its own is unknown, and each barred write renews it. It ends when the socket was found empty after the last refusal had left, and the client has read that refusal; for another machine, when that has acknowledged it. The checker's exception is narrowed, and it now counts `-OVERLOADED` too. It at once found that a bar could repeat a node's `-UNCERTAIN` to writes that were never sent.

Renewing the 250 ms too was set aside: a client with four writes a second on a slot would be refused for ever. For the same reason a write can still cross a refusal on the wire, or inside its library, if the client reads the refusal before the gateway reads the write. The conditions of V6, a restart or a change of login while the slot is down, are unchanged.

We first took the exception out altogether. Seed 47 then failed: a write left 13 µs before a barred write's refusal arrived. We tried counting what the client has read only at the gateway's next look.
That passed the seed, but refused a client that writes as soon as it has read its refusal, and would do so for ever. The two look alike. So the checker excuses a write that was sent within 250 ms before a barred write's refusal came.
That of 0.4.0 excused every write behind a barred one. The crossing stays an open bug.

**Cost.** After a refusal for memory, all of a connection's writes are refused for 250 ms. A bulk load that never pauses has a barred slot refused to its end.

**Test.** `GatewayOrder.ABarLasts*`, `GatewayCrowd.NoWritePasses*`, `test_no_write_passes_a_refusal_that_its_client_has_not_read`, `GatewayFaultRun.*`.
