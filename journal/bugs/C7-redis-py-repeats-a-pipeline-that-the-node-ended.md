# C7. When the node itself ends a connection, redis-py applies an answered write again

**Still open.** No fix has been tried.

**Found by** a model testing the clients.

**How it showed** in 0.2.0. With no fault, a pipeline of one `INCR` and 220 pairs of a `GET` and a `SET` of 1 MiB
returned 2, with no error, in redis-py 4.3.4 and 7.4. With 100 pairs it returned 1. One `INCR` and a million `GET`s also
counted twice if the owner got SIGTERM meanwhile.

**Cause.** On any connection error redis-py sends all of that node's commands again, the answered ones too. The node
closes a connection whose pipeline passes its limit (`src/resp/session.cc`), and exits 4 s after SIGTERM with replies
unsent (`src/roles/node.cc`).

**A way to fix it.** Keep the first connection, and answer each dropped command with the error; a count is all that
needs keeping. Once its shards are gone, let a node stay while a client still takes its replies.

**Test.** `test_a_pipeline_past_the_limit_counts_once` and `test_a_long_pipeline_counts_once_through_an_orderly_stop`,
in `tests/known/test_stock_clients.py`. They are expected to fail.
