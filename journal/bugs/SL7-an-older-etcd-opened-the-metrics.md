# SL7. An older etcd opened a controller's metrics again

**Found by** a model acting as tester. `open_metrics` was turned off, and etcd was restored from before that. Controllers showed `/metrics` to strangers until a node reported.

**Cause.** A controller's folder had only the cluster's first settings, so etcd's older value was the latest that it knew.

**Fix.** A controller saves each later setting that etcd shows it. Metrics are open only if both those and etcd's present record allow it.

**Cost.** One small write for each change of a setting. If it fails, it is tried again, and the controller goes on.

**What is left.** A controller that was down during the change, or has lost its folder, has only etcd's word until a node reports. It can't tell an older etcd from a current one.
Closing the metrics until a node reports would close them in the very outage that they should show.
`test_a_controller_that_missed_the_closing_of_metrics_keeps_them_closed_on_an_older_etcd` is expected to fail. It shows the first case in the simulator, and passes if the controller was up during the change.

**Test.** `Keyrings.AnOlderEtcdDoesNotOpenAControllersMetricsAgain`.

**Seen to fail** in a build that saves no later setting: `/metrics` answered 200.
