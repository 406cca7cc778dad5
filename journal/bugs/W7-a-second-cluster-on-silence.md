# W7. A second, empty cluster was created while the old nodes were late

Area: control. Kind: bug. State: fixed.

**Found by** a model testing for wrong answers.

**How it showed.** etcd and the controller returned blank, and three new nodes started before the six intact ones. Despite `--expected-nodes 6`, a cluster was created after
15 s. All 20 acknowledged keys read as nil, and the six were then turned away.

**Cause.** `DecideFounding` took silence for consent: a pause in the arrivals, or 15 s if more nodes were expected.

**Fix.** A cluster is created only on an order. `tercet create` is judged at the instant of each request and never stored, so no old etcd can repeat it.

The first fix kept `--expected-nodes` as the order's form for scripts, so as not to break them. That was wrong: a flag stays in a unit file, and `deploy/cluster.sh` itself passed it at
every start. With etcd, the leading controller and that many nodes blank, the standing order was carried out again. So the flag is gone, and whoever passes it is told what to run.
A controller whose folder remembers a cluster only warns of it. The first version refused there too, so a unit of 0.3.0 that nobody had edited left its controller down at the first restart after the
package was installed, and all controllers after a power cut. The count moved into the order, as `tercet create --nodes N`, which also spares scripts the wait of 2 s for a pause in the arrivals.

`tercet local up` orders a cluster only while its folder says that none was created. `deploy/cluster.sh up` does so only if every host answered that it had neither data nor logs. The logs count
because they lie elsewhere: hosts that come up without their data disks must not look new.

**Tests.** `Founding.BlankNodesAreNoOrderToCreateACluster`, `Founding.NeverGivesUpOnTheExpectedNodes`, `BlankStart.OfAsManyNodesAsAtFirstCreatesNoSecondCluster`, `test_orders_a_cluster_once_and_never_again`
and `test_a_folder_that_has_served_gets_a_new_cluster_only_on_an_order`.
`Founding.WaitsForArrivalsToPause` and the `Scale` tests relied on creation with no order. They now give one at their start, and are otherwise unchanged.

**Cost.** Deploying takes one more command. Status names it.

**Not chosen.** Only never giving up on `--expected-nodes` would have passed the case, but the runbook does not use that flag. Ignoring the flag with a warning would leave a first deployment waiting, with the cause only in a log.

**What is left.** A script of the operator's own that runs `tercet create` at every start is a standing order too. The manual says to run it once.
