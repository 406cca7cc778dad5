# C3. A resting node-redis client gets errors when a node is stopped in order

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing stock clients.

**How it showed** in 0.2.0. Forty senders wrote every 3 s, and a write node got SIGTERM in between. Then 20 writes
failed with "Disconnects client".

**Cause.** The node left once commands had ceased for a moment, so a resting client was never
redirected. node-redis queues for the dead node for 5 s, and then fails those commands.

**Fix.** While a client that calls itself node-redis is connected, a stopping node uses all of its 4 s. That covers a client that rests for less. One that rests longer needs
`topologyRefreshOnReconnectionAttemptStrategy: 1`, which `docs/clients.md` now has in its example: it then fetches the map as soon as it finds the node gone.

**Tests.** `Leaving.ANodeUsesAllItsTimeForARestingClientOfNodeRedis`. The case above passes with the library's defaults.

**Cost.** With such a client, each stop of a write node or backup takes 4 s, and not about one.

**What we set aside.** The library also takes pushes that announce a move (`SMIGRATED`), which would reach a client that rests for any time. That is a protocol of its own, and we did not build it.
