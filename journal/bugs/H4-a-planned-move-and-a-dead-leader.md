# H4. A planned move stopped its shard when the leader died

Area: control. Kind: bug. State: fixed.

**Found by** a model testing for outages in the control plane.

**How it showed.** A write node was added, and the only controller died just after its proposals. Two of eight shards answered `-CLUSTERDOWN` until a controller led again. Nothing was lost.

**Cause.** The heir had sealed the old owner and opened its log, but only an owner that stays activated its epoch alone. Everything else on a node follows the map, and only a leader changed that.

**Fix.** After 4 s with no leader, an heir whose seals make its epoch certain to be found sends an `Enactment` to every node, itself included, at growing intervals. A node that also lacks a leader changes its own map as the leader would have, former nodes for walks
included. So the heir serves, the old owner redirects, and no role needed a special case. To everyone this is the same as a leader that activated the epoch and an etcd that then forgot it, and `models/epoch.pml` already let any owner activate alone on that condition.
An amended map gets a version of its own, so the next leader sends a whole one.

A proposal that never reached its heir stays in the other nodes' maps, and they used to hold that shard's writes for a change that would not come. With no leader they now redirect to the active owner. Nine of 30 seeds of the test below showed that.

The next tester cut the leader from the old owner just before it died, so that only the heir got the activation, and it had nothing to enact. An owner now also announces the epochs that it got in the last seconds with a leader.

**Test.** `MidMoveWithNoController`, for joins and drains. The case on real processes passes.

**Cost.** One message, and one field of a report. A node of 0.2.0 ignores the message, and goes on refusing those shards until a leader is back.

**Not chosen.** Activating at once, as an owner that stays does, would make every planned move send messages from the heir to every node, and race with the leader's own step.

**What is left.** The shards of the move pause for those 4 s. Where a log has only two machines and one of them can't vouch, the move still waits for a leader.
