# W31. A pipeline of redis-py's asyncio client undoes its own write

Area: gateway. Kind: bug. State: fixed.

**Ended by the [gateway](../what-clients-see-of-the-gateway.md),** and tested there in `tests/clients/gateway/test_libraries.py`. Since 0.6.0 [nodes refuse this library](../libraries-use-gateways.md), and the allowances and tests below are gone.

**Found by** a model testing the clients. **Open:** the fault is the library's.

**How it shows.** One pipeline deleted an absent key, set it, and read a key of another node, which had restarted while the client was idle. It returned no error, and the key did not exist. Release 0.2.0 does the same.

**Cause.** After a lost connection to any node, the library runs again each command that has no result yet. It tests that by the result's truth, so a `DEL` that gave 0 runs again, and the `SET` behind it does not.

**Why no node can fix it.** The key's owner had no fault. It gets `DEL`, `SET`, and a quarter of a second later `DEL` on a new connection. A program that really deletes the key then sends the same bytes, and needs them applied. Nor can the first `DEL` give anything but 0.

**The setting that works.** With `retry=Retry(NoBackoff(), 0)` the pipeline raises an error, and the key is right. `docs/direct-clients.md` now lists that among the settings that this client needs.

**Test.** `test_a_pipeline_of_the_asyncio_client_keeps_its_write_when_another_node_has_restarted`, in `tests/known`, holds the setting to that, and is expected to fail without it.
