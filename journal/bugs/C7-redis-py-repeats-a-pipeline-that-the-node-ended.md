# C7. When the node itself ends a connection, redis-py applies an answered write again

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients.

**How it showed** in 0.2.0. With no fault, a pipeline of one `INCR` and 220 pairs of a `GET` and a `SET` of 1 MiB
returned 2, with no error, in redis-py 4.3.4 and 7.4. With 100 pairs it returned 1. One `INCR` and a million `GET`s also
counted twice if the owner got SIGTERM meanwhile.

**Cause.** On any connection error redis-py sends all of that node's commands again, the answered ones too. The node
closed a connection whose pipeline passed its limit, and exits 4 s after SIGTERM with replies unsent.

**Fix.** Past the limit the connection stays. Its commands are parsed and counted, and each gets an error once the earlier replies have left. That ends when the client has
taken them all. A dropped `MULTI` still opens a transaction, a spoiled one, or its later commands would run by themselves. A stuck client is treated so before it is
thought of for eviction. A connection that the node does close is closed only when the client's machine has acknowledged every reply, since input that reaches a closed socket
discards them. A stopping node no longer leaves early while a command is half here. [W12](W12-a-fence-was-closed-inside-a-pipeline.md) was a third such close.

**Tests.** `TooLongPipeline.*` and `Leaving.ANodeWaitsForTheRestOfAPipelineThatTricklesIn`. The pipeline of 220 pairs counts once in both versions of the library.

**Cost.** A connection past the limit keeps its 64 MiB of replies until it reads, or until the node is short of memory. Speed was not measured.

**What is left** belongs to [W9a](W9a-a-pipeline-repeated-with-retries-off.md): a pipeline that outlasts the 4 s of a stop, and a client that is evicted after 10 s without progress while memory is short.
