# Commands from far away opened no link

Area: tools. Kind: bug. State: fixed.

**Found by** a model acting as tester. The manual listed it among the limits of speed.

**How it showed.** With the nodes 300 ms away, `tercet restore` said that they do not answer. Reading showed the same for `status` and every other admin command.

**Cause.** Commands had the nodes' patience, which gives up a new link after a second, so that a failover does not wait for TCP's backoff. The first answer takes two round trips, and three with TLS.

**Fix.** Nothing fails over on a command's word, so commands wait three seconds (`OptionsOfCommand`). We did not let the patience grow after each failure for all processes: that would slow the healing of every partition.

**Cost.** An admin command spends 1.5 s, and not 1 s, on each frozen controller.

**Test.** `FarCommands.*`.

**Left as it is.** `snapshot create` keeps trying while writes flow and an owner takes over 80 ms to answer. A longer hold would end that, but writes are promised to wait for at most 80 ms.
