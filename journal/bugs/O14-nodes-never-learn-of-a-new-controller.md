# O14. A change of controllers leaves the cluster with no failover

**Still open.** No fix has been tried.

**Found by** a model testing the operator's tools.

**How it showed** in 0.2.0. A second controller was started, every settings file was made current, and the old
controller was stopped, as the runbook then said. The new one led, but no node ever reached it. Status said that no
shard serves, with every node `up` and no cause. When a write node was killed, its slots got errors from then on.

**Cause.** Nodes read `control` only at their start, and `LeaderSearch` knows only that list and one hint. The runbook
now says to restart them first, which avoids the bug and does not fix it.

**A way to fix it.** Let a leader dial the listed nodes that have not reported to it, or put the controllers in the map.
Status should name nodes that do not know the leader.

**Test.** `test_failover_outlasts_a_change_of_controllers`, in `tests/known/test_control_plane.py`. It is expected to
fail.
