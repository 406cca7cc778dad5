# A limit on threads

Area: tools. Kind: decision. State: current.

Workers started when first needed, and a thread that could not start threw. So a limit on tasks that was reached while a cluster idled
stopped its nodes at the first load. With `ulimit -u` lowered under five running nodes, both write nodes exited with "Resource temporarily unavailable".

| Option | Outcome |
|---|---|
| Start every thread at once | Only reasoned. About 30 for each node, and one that could have worked with 8 would not start. |
| Keep the job until a thread can start | Only reasoned. A pool with no thread would stall flushes or reads for as long as the limit lasts. |
| The loop does the job if its pool has no thread | Alone, it would put merges on the loop, and the node would be found down. Kept for commands, controllers and gateways, whose jobs are short and rare. |
| A node starts one worker of each kind at once, and more as it can | Chosen. None of the five nodes exits. One that can't get its first six says which limit to raise. |

A pool that was refused asks again after a second, and warns once. The log writes to stderr directly if it gets no thread, a gateway does without huge pages, and
a gateway that can't start its `--threads` exits with the cause, which leaves the running one in place.

**Tests.** `ThreadLimit.*` and `tests/ops/test_thread_limit.py`. Root ignores a limit on tasks, so they make the default stack too large to map, which fails in the same call.

**Cost.** Without a worker, a slow name server or disk stalls the loop of a controller or a gateway. `tercet bench` still ends at a thread that it can't start.
