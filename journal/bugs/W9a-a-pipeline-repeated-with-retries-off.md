# W9a. A pipeline of redis-py sends a write again with retries off

**Found by** a model testing the answers of a real cluster. **Open:** the server can't fix it, and the advice is corrected.

**How it showed.** With `retry=Retry(NoBackoff(), 0)`, the reply to a pipeline's one `INCR` was lost, and the counter ended at 2 with no error.

**Cause.** After a lost connection, redis-py's pipeline sends each of that node's commands once more, whatever `retry` says.

**Why the server can do nothing.** The repeat is the same bytes on another connection, and carries no id. Compare a program that got its reply, lost or dropped its
connection, and counts once more on purpose. The node sees the same in both cases, even TCP's acknowledgement if the timeout was the client's own, and must apply the second write in one and not
in the other. Refusing every write that equals one of a closed connection would refuse ordinary counters, and after a failover the new owner has not seen that connection at all.

**What helps.** With the same option, a transaction or a pipeline of one node's own client raises the error instead. `IFNEWER` makes a repeat harmless. `docs/clients.md` says so.

**Test.** `test_a_lost_reply_makes_no_write_count_twice_with_retries_off` passes for those two, and is expected to fail for a plain pipeline.
