# C6. Busy node-redis clients get errors from an orderly stop and from `remove`

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients.

**How it showed** in 0.2.0. Ten clients with 20 senders each sent an `INCR` every 20 to 60 ms. One SIGTERM of a write
node gave 16 "Disconnects client", and one `tercet remove` 11 more. The caller can't tell whether those writes were
applied. The option that cures C3 does not help. ioredis got no error under the same load.

**Cause.** A node leaves `CLUSTER SLOTS` the instant its last shard does. The first `-MOVED` makes node-redis fetch the
map and destroy its connection to every node that is not in it, with the commands under way there.

**Fix.** A node with no slot lists itself in `CLUSTER SLOTS`, for the empty range from 1 to 0. node-redis asks the node that redirected it, keeps the connection, and gets a `-MOVED`
for each command under way there. Only a client that calls itself node-redis is told this, as others may refuse such a range. No other node lists it: by the library's code, a
new client would wait for ever to connect to a listed node that has ended.

**Tests.** `Topologies.ANodeWithNoSlotListsItselfOnlyForNodeRedis`. The case above, with ten clients, passed in the one run that we made. The single client of `test_advice.py` is too light to show the
bug: it passed without the fix too.

**Cost.** The library takes the node for a primary until it next fetches the map. By its code, a command with no key may wait for that, and fail: 5 s by default, and hardly at all with the setting of C3.

**What is left.** A map from another node, fetched in the moment between the last move and its `-MOVED`s, still drops the connection.

**What we set aside,** after reading the libraries. Listing one slot twice: redis-py takes the first entry and node-redis the last. Moving one shard later than the others only shrinks the window.
