# C13. A busy slot stayed fenced after a resize, and a later kill crashed a program that used ioredis

Area: gateway. Kind: bug. State: fixed.

**Ended by the [gateway](../what-clients-see-of-the-gateway.md),** and tested there in `tests/clients/gateway/test_libraries.py`. Since 0.6.0 [nodes refuse this library](../libraries-use-gateways.md), and the allowances and tests below are gone.

**Found by** a model testing the fixes of the clients' bugs. It came with the fix of [W1](W1-a-pause-lifted-the-fence.md), and was never released.

**How it showed.** A client 20 ms away wrote 450 times a second to each of 8 slots. 10 s after a resize, a node still answered 700 commands a second with `-ASK`. When that node was killed, the program ended with an unhandled rejection.

**Cause.** The fence lifts with the last command that returns behind `ASKING`, and each new command adds one. With a command in every round trip there is no last. ioredis so always had an `ASKING` under way, which it sends with no handler.
[C8](C8-a-busy-slot-got-its-connection-closed.md) had only stopped the node from closing such a connection itself.

**Fix.** Once a second, the node picks the slots for which some `-ASK`s have returned and others are out. Their new commands get no `-ASK`, but wait in the node. The repeats pass them, the fence lifts, and they run. That can't deadlock for ioredis and node-redis,
which repeat a command as soon as they read its `-ASK`, and those replies stand ahead of all that waits. If the repeats don't come within 1 s, or can't be read because the connection is full, the waiting commands get `-ASK` as before.

**Tests.** `BusySlot.*`. The case above passes.

**Cost.** The connection's replies stall once, for one round trip. Speed was not measured; a plain write makes one more look-up in a map that is nearly always empty.

**What is left.** The missing handler is the library's, so a connection that is lost in the 2 s of `-ASK`s still ends such a program; docs/clients.md says so.
`test_ioredis_outlasts_a_node_that_dies_just_after_an_ask`, in `tests/known`, shows it. A node can't do without `-ASK`: the other way to end a fence is a close, after which ioredis reorders writes ([W20](W20-ioredis-scatters-a-burst.md)). Other libraries, and a connection with over 1,024 commands under way, keep a busy slot's fence until they let up.

**What we set aside.** Letting each slot's commands wait from its first `-ASK` on. One slot's `-ASK` would stand behind another's waiting command, and each such link would add a round trip.
