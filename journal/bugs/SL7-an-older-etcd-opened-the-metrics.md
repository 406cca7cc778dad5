# SL7. An older etcd opened a controller's metrics again

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester. `open_metrics` was turned off, and etcd was restored from before that. Controllers showed `/metrics` to strangers until a node reported.

**Cause.** A controller's folder had only the cluster's first settings, so etcd's older value was the latest that it knew.

**Fix.** A controller saves each later setting that etcd shows it. Metrics are open only if both those and etcd's present record allow it.

**Cost.** One small write for each change of a setting. If it fails, it is tried again, and the controller goes on.

**The rest, in 0.6.0.** A controller that was down during the change, or had lost its folder, still had only etcd's word. It now keeps the metrics closed until a node of the cluster has told it the settings, or a leader passes on what nodes have told it.
We had rejected that, since it closes the metrics in an outage of all nodes. But that holds only for a controller that starts in the outage, and only for a scraper with no user.
A leader of 0.5.0 passes nothing on, and its call counts as before. A node that missed the change too can't help.
`KeyringsOfTwoControllers.OneThatMissedTheClosingOfMetricsKeepsThemClosedOnAnOlderEtcd` was the expected failure of 0.5.0.

**Test.** `Keyrings.AnOlderEtcdDoesNotOpenAControllersMetricsAgain`.

**Seen to fail** in a build that saves no later setting: `/metrics` answered 200.
