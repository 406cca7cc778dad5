# OP4. A controller that started without etcd opened its metrics

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester. The setting `open_metrics` had been turned off, and a controller restarted while etcd was down.

**Cause.** It went by the value in its folder, which was the cluster's first, and took no value for true. A node that was down during the change had the same fault.

**Fix.** Metrics are closed until the process has heard the setting since its start. Saving each change, as the tester proposed, would not have helped a process that was down meanwhile.

**Cost.** Under `open_metrics`, a process that restarts into an outage of the control plane needs a user for its metrics.

**Test.** `Keyrings.MetricsAreClosedWhileTheSettingCannotBeKnown`.

**Seen to fail** in a build whose controller takes an unknown setting for true: `/metrics` answered 200.
