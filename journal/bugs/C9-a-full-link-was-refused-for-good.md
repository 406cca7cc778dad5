# C9. After an outage, a client that filled its link was refused for good

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. It came with the fix of [W1](W1-a-pause-lifted-the-fence.md), and was never released.

**How it showed.** After an outage of 6 s, node-redis went on getting 1,400 `-CLUSTERDOWN` a second from a healthy cluster, over a link of 100 Mbit/s that it filled.

**Cause.** The node closed a fenced connection only if it found it between two commands, once a second. A full link nearly always stands inside one.

**Fix.** The close is made after the next whole command. For ioredis and node-redis, which repeat nothing that has had its reply, that is due at once. Others get 30 s, for the sake of
[W12](W12-a-fence-was-closed-inside-a-pipeline.md). redis-py needs no limit, as it stops sending at the end of each pipeline, but see [C11](C11-redis-py-was-refused-for-good-after-an-outage.md).

**Test.** `Ordering.AClientThatAlwaysStandsInsideACommandIsNotRefusedForEver`. The case above passes.

**Cost.** None that we know of. Nothing else was tried.
