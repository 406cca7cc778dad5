# CN3: The feed closes readers that are reading

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model), in release 0.6.0.

**How it shows.** With 32 consumers behind 400 Mbit/s and three values of 15 MiB, only 6 had them after 91 s. The feed closed 557 connections in the middle of a reply.

**Cause.** While unsent replies filled their room, it closed each client whose reply had been written over 2 s before, however fast that was reading.

**Fix.** The 2 s count from when the undelivered bytes last changed.

**What it costs.** Readers that take large values very slowly hold the room for that long, and other large replies wait. At first all replies did: [TB4](TB4-slow-readers-of-a-large-value-stop-the-feed.md).

**Test.** `ChangeFeed.ReadersBehindASlowLinkStayThoughTheirRepliesFillTheRoom`.
