# C6. Busy node-redis clients get errors from an orderly stop and from `remove`

**Still open.** No fix has been tried.

**Found by** a model testing the clients.

**How it showed** in 0.2.0. Ten clients with 20 senders each sent an `INCR` every 20 to 60 ms. One SIGTERM of a write
node gave 16 "Disconnects client", and one `tercet remove` 11 more. The caller can't tell whether those writes were
applied. The option that cures C3 does not help. ioredis got no error under the same load.

**Cause.** A node leaves `CLUSTER SLOTS` the instant its last shard does. The first `-MOVED` makes node-redis fetch the
map and destroy its connection to every node that is not in it, with the commands under way there.

**A way to fix it.** Keep a leaving node in the map until its clients have seen their `-MOVED`s, for instance by moving
one last shard a second after the others. That shrinks the window, and does not close it.

**Test.** `test_busy_node_redis_gets_no_error_from_a_restart_or_a_removal`, in `tests/known/test_stock_clients.py`. It
is expected to fail.
