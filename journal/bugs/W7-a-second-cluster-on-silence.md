# W7. A second, empty cluster was created while the old nodes were late

**Found by** a model testing for wrong answers.

**How it showed.** etcd and the controller returned blank, and three new nodes started before the six intact ones. Despite `--expected-nodes 6`, a cluster was created after
15 s. All 20 acknowledged keys read as nil, and the six were then turned away.

**Cause.** `DecideFounding` took silence for consent: a pause in the arrivals, or 15 s if more nodes were expected.

**Fix.** A cluster is created only on an order. `tercet create` is judged at the instant of each request and never stored, so no old etcd can repeat it. `--expected-nodes` stays as
the order's form for scripts, and is never given up on. `tercet local up` passes it only until the folder's cluster has served once.

**Tests.** `Founding.BlankNodesAreNoOrderToCreateACluster`, `Founding.NeverGivesUpOnTheExpectedNodes`, and `test_a_folder_that_has_served_gets_a_new_cluster_only_on_an_order`.
`Founding.WaitsForArrivalsToPause` and the `Scale` tests relied on creation with no order. They now give one at their start, and are otherwise unchanged.

**Cost.** Deploying takes one more command. Status names it.

**Not chosen.** Only never giving up on `--expected-nodes` would have passed the case, but the runbook does not use that flag. Dropping the flag would have broken scripts that follow the manual.

**What is left.** An operator who leaves `--expected-nodes` in place has given a standing order. If etcd, the leading controller and that many nodes all start blank, it is carried out again.
