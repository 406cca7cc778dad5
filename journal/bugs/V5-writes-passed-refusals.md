# V5. Writes passed refusals (also V6, SU4, SU5 and HI3)

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model acting as tester. **Fixed in part.**

**How it showed.** A `DEL` was applied behind a `SET` of its key that was refused for memory (SU4) or for a full disk (HI3). The end of a long pipeline passed a `-CLUSTERDOWN` at its start (SU5). The history checker had been taught to excuse such cases (V5).

**Cause.** A bar lasted 250 ms, whether or not the gateway was reading. Some refusals raised none, or one that ended at once, and a barred write renewed nothing.

**Fix.** Every refusal for load or an outage raises a bar, on all slots if its own is unknown, and each barred write renews it. It ends when the client has read the last refusal. The checker now counts `-OVERLOADED` too. It at once found that a bar could repeat a node's `-UNCERTAIN` to writes that were never sent.

Renewing the 250 ms too was set aside: a client with four writes a second on a slot would be refused for ever.

## What proves that a refusal was read

With the checker's exception gone, seed 47 failed: a write left 13 µs before a barred write's refusal arrived. We first gave the checker an excuse of 250 ms, believing that such a write looks like one that answers the refusal. That hid a flaw.
The gateway took its two looks in the wrong order. It saw an empty socket, and later, when a write had come, that the refusal was read. That says nothing of which happened first.

The order that proves something is the other: the refusal is seen to be read, and *after that* no input is on its way. All later input was then sent later. The kernel gives no event for a read, so the gateway looks after 0.25 ms, and then at doubling gaps.

A client that writes as soon as it has read is seldom seen between the two, and in the simulator never. With proof alone it would be refused for ever. So the gateway at first made a **trial**, which is now gone. It kept the connection's last reply back for 100 ms.
A client that goes by its own clock writes meanwhile, and must give the proof. One that falls silent is waiting for that reply, and its next write is taken if it comes within 20 ms, and the socket was empty once the reply had left.

| Set aside | Why |
|---|---|
| A bar that ends only with the connection, as at a node | It is the only complete rule. But no stock library sends `ASKING` to a gateway, and a close makes ioredis send the barred writes again on a new connection |
| Letting a write pass that has the bytes of the refused one | A loop that writes a new value each time would be refused for ever |
| Keeping back every barred refusal | A client with ten writes a second would always have one outstanding |

That window was first 100 ms, and a tester's client that wrote every 150 ms, before it read, passed through it (GG2).

A window of 20 ms only moved the paces that passed. No window is right: a client that writes and then reads, and one that reads and then writes, have both done both by the time that the gateway can look.
So the trial is deleted, and only proof ends a bar. One that never pauses leaves by the way of the next section, after one reply that says "left out". The gateway also looks for quiet before a reply leaves, the one moment at which such a client is sure to be.
The simulator took microseconds to carry bytes within a machine, which a kernel does not, so its lookout now counts those as arrived.

The next tester found that even pauses of 30 ms gave no proof on real sockets (MG4), which the trial had hidden. Bytes that were not acknowledged counted as unread, and a kernel puts its acknowledgement off for 40 ms.
The gateway now asks the client's socket how much it has received. Another machine must still pause for that long.

The trial also caused a bug of its own, which 3 of 250 seeds found: a restart handed the connection on without the reply that was kept back, so each later reply went to the command before.

## A bar that never ended (UL3)

A model acting as tester had a library send a `SET` and an `INCR` of one counter every millisecond. After an outage of 12 s, all 17,828 `INCR`s of the next 20 s were refused. Each refusal waited behind a `SET`, so the next `INCR` was always sent before it came.
The promise itself demands that: if a refusal is always on its way, no write may ever succeed. Closing the connection would end it, but ioredis then sends the writes again, and node-redis ends a program that has no listener for errors.

The harm of passing a refusal lies in the repeat that it invites. So a bar that has been renewed for 0.5 s (at first 2 s) after its cause was heard now ends with another reply: `-UNCERTAIN ... it was left out`, which says that later writes will be run.
That renews nothing. It lasts until the last true refusal is heard, so no write passes one of those. It also serves busy clients on other machines, whose acknowledgement rides on their next write and so proves nothing.

## V6

A change of login, or a restart, moved a connection to other links after one round of probes, even if those had failed. A write in doubt could then land behind a later one.
Now `AUTH` gets `-CLUSTERDOWN` in that case, `RESET` closes the connection, and at a restart it stays with the old process. Closing it there too was our first try, and a seed showed that this fenced its sender. A client whose password has been replaced must connect again, as it must anyway once the nodes revoke its login.

## What can't be known

A proxy or a library may read a refusal and then pass on a write that was made before. The gateway sees the same bytes at the same times as from a client that has thought it over, so no rule can refuse one and serve the other.
The same holds for another machine, whose kernel takes the refusal for its program. `tests/known/test_gateway.py` shows the proxy.

**Cost.** After a refusal for memory, all of a connection's writes are refused for 250 ms. A bulk load that never pauses has a barred slot refused to its end. A client that tries again with no pause is refused for 0.75 s, and then gets one `-UNCERTAIN` for a write that was not run.
Nothing is added to the path of a connection that has no bar.

**Tests.** `GatewayBars.*`, `GatewayInDoubt.*`, `GatewayOrder.ABarLasts*`, `GatewayCrowd.NoWritePasses*`, `test_no_write_passes_a_refusal_that_its_client_has_not_read`. In `GatewayFaultRun.*` the checker has no exception.

**Seen to fail** in a build in which no bar holds a write: `GatewayOrder.ABarLasts*`, `GatewayCrowd.NoWritePasses*` and three of `GatewayBars.*`.
