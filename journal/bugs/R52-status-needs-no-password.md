# R52. Status needs no password, and is built on the leader's loop

**Found by** a model reading the project's records, which said that building status runs the balancer.

**What was checked,** by reading. It does not, and did not in 0.2.0: `Leader::Look` only asks `Balancer::Behind`, which compares each shard's readiness with what the balancer last saw and moves nothing. A document is kept for 0.1 ms for each node, up to 400 ms.

**What changed.** Since [S1](S1-tls-records-with-no-data.md), connections with no password, HTTP included, share 4 ms of each turn, so those who fetch status wait and nodes' reports do not. A flood of such requests against thousands of nodes was not tried.

**What is left.** Whoever reaches a port still sees names, addresses and figures, unless `--tls-require-client-cert` is on. A password for HTTP would be a new feature. A test in `tests/known/test_access.py` asks with no password, and is expected to fail.
