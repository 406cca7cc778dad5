# W9b. One shard's `-CLUSTERDOWN` made redis-py repeat a whole pipeline

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the answers of a real cluster.

**How it showed.** A pipeline had an `INCR` for a healthy shard and one for a stuck shard. With redis-py 7.4 the healthy counter ended at 4.

**Cause.** In Redis the word means that no slot is served. redis-py therefore takes it that nothing was applied, and runs the pipeline again.

**Fix.** A tab now follows `-CLUSTERDOWN`, in place of a space. redis-py and ioredis compare the text up to the first space, so they hand this one to the caller, while a program that
looks at how the error starts, or splits it at white space, sees what it saw before. The first form had a colon, which broke the latter kind, our own testers' checker among them.

The bare word also made libraries fetch the map, which is how they left an owner that was cut off and had been replaced. So a node that hears no controller answers
every third refusal in a row with `-MOVED`, to the owner that it knows. That is kept for a connection with nothing else under way and no success in between, as ioredis
drops a connection on such a reply, and would send its other writes again.

**Tests.** `test_a_shard_that_refuses_makes_no_write_to_another_count_twice`, with both versions of redis-py; `Ordering.ANodeThatHearsNoControllerSendsAStuckClientToFetchTheMap`.
The libraries' reaction to that `-MOVED` was read in their code, and not run against a cut-off owner. When it was, most did not leave:
[C10](C10-clients-never-left-a-cut-off-owner.md) has what a node does now.

**Cost.** Libraries no longer ride out an outage that outlasts `request_timeout`; the program gets the error. redis-py fetches the map after five `-MOVED`, or ten in 4.3.4, so it
leaves a cut-off owner only after ten or twenty failed calls.

**What we set aside.** `-TRYAGAIN`, after reading the libraries. redis-py does not fetch the map for it either, and tries each command of a pipeline 16 times, for 0.4 s at least, so a thousand commands for
a stuck shard would hang for minutes. A lost connection in that time repeats the whole pipeline after all.
