# R52. Status needs no password, and is built on the leader's loop

Area: security. Kind: bug. State: fixed.

**Found by** a model reading the project's records, which said that building status runs the balancer.

**What was checked,** by reading. It does not, and did not in 0.2.0: `Leader::Look` only asks `Balancer::Behind`, which compares each shard's readiness with what the balancer last saw and moves nothing. A document is kept for 0.1 ms for each node, up to 400 ms.

**What changed.** Since [S1](S1-tls-records-with-no-data.md), connections with no password, HTTP included, share 4 ms of each turn, so those who fetch status wait and nodes' reports do not. A flood of such requests against thousands of nodes was not tried.

**Fix.** A request that does not come over loopback now needs a [user](../users.md) with `+status`, and is refused before any status is built. `Keyrings.StatusNeedsAUserWhoMayLook` and
`test_the_deployment_is_closed_to_strangers` check it. The earlier test asked over loopback, which stays open so that a local cluster's page needs no account.

**What is left.** A gateway's own pages are open, since it has no users file.
