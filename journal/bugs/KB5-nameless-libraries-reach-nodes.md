# KB5. Nameless cluster libraries reach nodes

Area: gateway. Kind: bug. State: open.

**Found by** a model that read the manual and this journal after 0.6.0.

**How it shows.** With `direct_clients`, which is off in new clusters, a cluster library that sends no name [repeats or reorders writes](../libraries-use-gateways.md).

**Cause.** Nodes refuse only libraries that name themselves, and have no quarantine.

**What was tried.** A cluster library gives itself away by asking for the map. [A trial](../patches/no-map-for-nameless-clients.patch) used that in two ways, on real processes.

| Rule | redis-py 4.3.4 | `redis-cli -c` | `redis-benchmark --cluster` | `tercet bench` of 0.6.0 |
|---|---|---|---|---|
| None | Served | Served | Served | Served |
| A connection that has asked for the map gets no data | **Served,** 300 of 300 | Served | Served | Served |
| Only a connection that opts in gets the map | Does not start | Served | **Fails** | **Fails** |

The first fails because a library asks on one connection and writes on others. The second stops the library, but also the tools for which the setting exists, and every client that follows [the rules](../details/direct-clients.md#from-the-manual-of-060), until each is changed to opt in. It would not stop a library that has its map already, or one that only follows `-MOVED`.

**Not tried.** A quarantine at nodes. A repeat can go to another owner than the first try, so its marks would have to be in the log.

**Test.** `test_a_nameless_clients_repeat_at_a_node_runs_once` in `tests/known`.
