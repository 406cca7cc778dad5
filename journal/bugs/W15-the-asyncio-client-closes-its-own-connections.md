# W15. redis-py's asyncio client counts twice in a resize

Area: gateway. Kind: bug. State: fixed.

**Ended by the [gateway](../what-clients-see-of-the-gateway.md),** and tested there in `tests/clients/gateway/test_libraries.py`. Since 0.6.0 [nodes refuse this library](../libraries-use-gateways.md), and the allowances and tests below are gone.

**Found by** a model testing the clients. **Open:** the fault is the library's.

**How it showed.** Eighty tasks shared one client, and sent one `INCR` at a time while three write nodes were added. With no fault and no error, 535 to 843 counted twice. Release 0.2.0 does the same.

**Cause.** At every fifth `-MOVED` the client closes all its connections, also those on which other tasks await replies. They take that for a lost connection, and send again.

**Why the server can do nothing.** A resize has to redirect, and the repeat is a new write to the node, as in [W9a](W9a-a-pipeline-repeated-with-retries-off.md).

The node that sees the repeat need not be the one that redirected, or the one that applied the write. If that write's shard moves while the client fetches its map, the repeat is the first command of a new connection to a new
owner, just as a task's next `INCR` would be had the reply been read.

**What we tried.** `-ASK` to the new owner in place of `-MOVED`, since the client does not count those. It ended with an `AttributeError`, as it follows `-ASK` only to nodes that it knows.

**What we set aside.** An error that the library takes for a lost connection, after which it fetches the map more gently. The blocking client gives the same name, and would repeat whole pipelines for it. Remembering the writes of
connections that ended with a reply under way, and answering an equal one with `-UNCERTAIN`. That would turn most of the double counts into errors, but not those above, so users would need the setting all the same.

**Settings that work.** `reinitialize_steps=0`, which `docs/direct-clients.md` gives for this client. With `retry=Retry(NoBackoff(), 0)` as well it never counts twice, and reports errors when a node restarts.

**That is not all of it.** With the setting, our test still counted twice in 2 of 18 runs, the one that we timed during an orderly stop. By the library's code, any connection error makes it disconnect its idle connections while other
tasks may take them. We saw such errors at every restart, from pooled connections to the old process, which no server can prevent. A node could cause them too, by closing a connection whose `-ASK` this client had answered on another.
It no longer closes redis-py's for that. We did not prove which of the two it was. So with retries on, the test holds this client to exact counts only while a node is added.

**Tests.** `test_clients_notice_no_resize_or_orderly_stop_and_outlast_a_kill` runs it so, and with retries off lets no write count twice, through a kill too. `test_the_asyncio_client_counts_once_through_a_resize`, in `tests/known/test_stock_clients.py`, has the default, and is expected to fail.
Its program goes on after an error of the library, with a new key, so that a failed write hides no double count. It does not pass if there was an error.
