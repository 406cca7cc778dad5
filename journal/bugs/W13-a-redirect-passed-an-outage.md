# W13. `-MOVED` behind `-CLUSTERDOWN` let an older write win

Area: gateway. Kind: bug. State: fixed.

**Found by** a model reading the fence, and by one testing the clients. It came with the fix of [W9b](W9b-one-shard-made-redis-py-repeat-a-pipeline.md), and was never released.

**How it showed.** An owner was cut off for 5 s. In one pipeline of redis-py, `SET k old` got `-CLUSTERDOWN`, and `SET k new` got `-MOVED`, was followed and succeeded. The caller repeated the first, and `old` won.

**Cause.** A fenced command was told what was true of its slot by then, and `-MOVED` made the fence forget the outage, so that `-ASK` could follow too. Libraries follow both at once, and leave `-CLUSTERDOWN` to the caller.

**Fix.** An outage's fence answers `-CLUSTERDOWN` for as long as the connection lasts, and that is closed once the slot is served here or is another node's. The `-MOVED` that a node with no controller gives for every third refusal is
not given behind a refusal whose pipeline may still be arriving.

**Tests.** `Ordering.NoCommandIsRedirectedPastAnOutage`, which replaces a test that demanded the bug, `ARedirectedReadDoesNotMakeAnOutageForgotten` and `ANodeThatHearsNoControllerRedirectsNoLaterPieceOfARefusedPipeline`. The case above passes.

**Cost.** A connection that met an outage learns of the new owner up to 1 s later, or 4 s if its input comes in pieces.

**What is left.** For that third refusal, a pause of 250 ms is taken for the end of a pipeline.
