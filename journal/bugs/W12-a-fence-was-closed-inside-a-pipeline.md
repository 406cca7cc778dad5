# W12. A fenced connection was closed inside a pipeline, and redis-py counted twice

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. It came with the fix of [W1](W1-a-pause-lifted-the-fence.md), and was never released.

**How it showed.** Sixteen threads sent pipelines of 500 `INCR`s while a write node was added and removed. With no fault and no error, 55 to 456 counters rose by 2.

**Cause.** redis-py never answers an `-ASK` that it gets in a pipeline, so each such connection was closed. The node took input that ended between two commands for the end of a pipeline. But
the library cuts a pipeline into pieces of 6 kB, always between two commands.

**Fix.** A lone `ASKING` from a client that calls itself redis-py lifts the whole fence, since that library reads every reply before it repeats anything. So it is not closed for an unanswered `-ASK`, nor while it is busy. For any client, a long read
counts as a piece too. If pieces keep coming, the node first takes writes only one by one, behind `-ASK`, and closes 2 s later, when no pipeline of ordinary length can have an applied write (`resp/connection/retry_closer`).

**Tests.** `Ordering.RedisPyLiftsTheFenceWithOneAskingThoughItLeavesOthersUnanswered` and `AConnectionIsNotClosedSoonAfterAWriteOfAPipelineThatComesInWholeCommands`. The case above passes.

**Cost.** A busy connection that is about to be closed gets `-ASK` for the writes of all slots, for 2 s.

**What is left.** The 2 s are a guess and no proof. They matter to a library that repeats whole pipelines and gives no name, as redis-py 4.3.4, if one pipeline lasts longer.

**What we set aside.** Never closing for an unanswered `-ASK`: redis-py would then take three round trips for each command of that slot, for good. Telling such a client by its rhythm: one that follows every `-ASK` over a slow link has the same.
