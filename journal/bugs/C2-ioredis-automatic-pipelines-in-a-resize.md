# C2. ioredis with `enableAutoPipelining` fails writes during a resize

Area: gateway. Kind: bug. State: fixed.

**Ended by the [gateway](../what-clients-see-of-the-gateway.md),** and tested there in `tests/clients/gateway/test_libraries.py`. Since 0.6.0 [nodes refuse this library](../libraries-use-gateways.md), and the allowances and tests below are gone.

**Found by** a model testing stock clients.

**How it showed** in 0.2.0. 200 senders shared one client while nodes were added. In each run, 150 to 400 writes failed
with "All keys in the pipeline should belong to the same slots allocation group". With the option off, none did.

**Cause.** ioredis groups commands by their slots' nodes when it queues them, and checks the groups again when it sends.
A new map in between splits a group. Those writes are never sent.

**Why the server can do nothing.** The error is raised in `Pipeline.exec`, before a byte is sent. A group is the set of slots with the same list of nodes, and giving a new
node some of an old one's slots has to split such a set. Only a map in which no two slots share a list would be safe, and that would end all pipelining.
A list for each shard, which never splits, is not enough: on `-MOVED` the library changes the list of the whole range, by which it queues, but the group of that one slot, by which it checks.

**Settings that work.** Leave the option off, which is its default. Commands that are sent without waiting still share the connection. **With the option on it is still open.**

**Tests.** `test_clients_notice_no_resize_or_orderly_stop_and_outlast_a_kill` has it off. `test_ioredis_with_automatic_pipelines_gets_no_error_from_a_resize`, in
`tests/known/test_stock_clients.py`, is expected to fail.
