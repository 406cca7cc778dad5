# W9a. A pipeline of redis-py sends a write again with retries off

Area: gateway. Kind: bug. State: fixed.

**Ended by the [gateway](../what-clients-see-of-the-gateway.md),** and tested there in `tests/clients/gateway/test_libraries.py`. Since 0.6.0 [nodes refuse this library](../libraries-use-gateways.md), and the allowances and tests below are gone.

**Found by** a model testing the answers of a real cluster. **Open:** the server can't fix it, and the advice is corrected.

**How it showed.** With `retry=Retry(NoBackoff(), 0)`, the reply to a pipeline's one `INCR` was lost, and the counter ended at 2 with no error.

**Cause.** After a lost connection, redis-py's pipeline sends each of that node's commands once more, whatever `retry` says.

**Why the server can do nothing.** The repeat is the same bytes on another connection, and carries no id. Compare a program that got its reply, lost or dropped its
connection, and counts once more on purpose. The node sees the same in both cases, even TCP's acknowledgement if the timeout was the client's own, and must apply the second write in one and not
in the other. Refusing every write that equals one of a closed connection would refuse ordinary counters, and after a failover the new owner has not seen that connection at all.

Nor does the library's name help. Run one: the owner applies the `INCR` and dies before it replies, and the library sends it to the new owner. Run two: the owner dies just after its reply has left, and the program sends a second `INCR`.
Every node that lives on has the same log and gets the same bytes, and the counter must end at 1 in one run and at 2 in the other. `-UNCERTAIN` would be true in both, but a node would have to give it for every write of redis-py
that equals one which may have lost its reply, and so to the first use of each busy counter after every failover. It would also need each command's words in the log, which holds only their results.

**What helps.** With the same option, a transaction or a pipeline of one node's own client raises the error instead. `IFNEWER` makes a repeat harmless. `docs/direct-clients.md` says so.

**Closes of the node's own.** Those that it can avoid are gone ([C7](C7-redis-py-repeats-a-pipeline-that-the-node-ended.md), [W12](W12-a-fence-was-closed-inside-a-pipeline.md)). A pipeline that is still
under way 4 s after its node got SIGTERM loses its connection, as in a crash.

**Tried, and taken out again.** A node that owned nothing more stayed, for up to 60 s, while a client that had written was in the middle of a pipeline. One `INCR` before a million `GET`s then counted
once. But it broke the promise that a node exits within 5 s, and let any client hold a restart up. The replies can't be left to the kernel either: a million `-MOVED`s are about 28 MB.

**Tests.** `test_a_lost_reply_makes_no_write_count_twice_with_retries_off` passes for the two ways above, and is expected to fail for a plain pipeline. So is
`test_a_long_pipeline_counts_once_through_an_orderly_stop`, in `tests/known/test_stock_clients.py`.
