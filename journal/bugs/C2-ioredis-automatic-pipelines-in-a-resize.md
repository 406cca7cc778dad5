# C2. ioredis with `enableAutoPipelining` fails writes during a resize

**Still open.** No fix has been tried.

**Found by** a model testing stock clients.

**How it showed** in 0.2.0. 200 senders shared one client while nodes were added. In each run, 150 to 400 writes failed
with "All keys in the pipeline should belong to the same slots allocation group". With the option off, none did.

**Cause.** ioredis groups commands by their slots' nodes when it queues them, and checks the groups again when it sends.
A new map in between splits a group. Those writes are never sent.

**A way to fix it.** No cure in the server is known, since any move of some of a node's slots can split a group.

**Test.** `test_ioredis_with_automatic_pipelines_gets_no_error_from_a_resize`, in `tests/known/test_stock_clients.py`.
It is expected to fail.
