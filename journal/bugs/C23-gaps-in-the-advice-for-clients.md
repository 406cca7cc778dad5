# C23. Clients that were set up as the manual said could hang, or fail for good

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. These are the libraries' own habits, so the manual changed and the server did not.

| What showed | Cause | The manual now says |
|---|---|---|
| When an owner's packets were dropped, every library still waited 40 s after the failover | None has a timeout by default, and our tests only killed processes, which resets their connections | Which timeouts to set |
| The asyncio client failed backup reads for good after backups were added, and its transactions dialled a stopped node | With `reinitialize_steps=0`, our advice against [W15](W15-the-asyncio-client-closes-its-own-connections.md), it never fetches the map for those | To call `nodes_manager.initialize()` after such an error |
| With retries off, a transaction of redis-py raised `MovedError` in each resize | It follows a redirect only by a retry | That nothing was applied, and the program may repeat it |
| `execAsPipeline` of node-redis reported `-MOVED` and `-ASK` | It follows neither | To use `exec` |

**Why no node can help.** A machine with no power sends nothing, and a client that dials a stopped node hears from no other. A backup that has lost a shard can only name the owner, which the client knows already.

**Tests.** `test_clients_with_timeouts_leave_an_owner_that_falls_silent` freezes an owner under each library, and under transactions of the asyncio client. That client's backup reads were tried once with the advice, and recovered.

**Cost.** After a timeout, redis-py and ioredis send a write again unless they are told not to.
