# O14. A change of controllers left the cluster with no failover

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A second controller was started, every settings file was made current, and the old controller was stopped, as the runbook then said. The new one
led, but no node ever reached it. When a write node was killed, its slots got errors from then on.

**Cause.** Nodes read `control` only at their start, and knew only that list and one hint.

**Fix.** A leader sends an `Introduction` to each listed node that does not report. A node that has had no answer for 4 s ([O23](O23-a-trial-restore-harms-the-original.md) says why not sooner) then reports over that same link, so it needs no address, and a
controller that listens on a wildcard works too. The introduction names the process that etcd lists, and any other ignores it. That keeps the controller of a cold copy from recruiting the original's nodes.

**Test.** `ChangeOfControllers.RunningNodesFollowOneThatTheyWereNeverToldOf`. The case on real processes passes.

**Cost.** A leader dials each node that is down twice a second, and at most 80 a second in all. Nodes that still run 0.2.0 ignore the message.

**Not chosen.** Listing the controllers in the leader's replies fails when the only controller dies and is replaced. Reading the settings file again does nothing for nodes that were given flags.

**What is left.** Status reports the old controller as not answering until the nodes have been restarted with the new list, which is true of their settings.
