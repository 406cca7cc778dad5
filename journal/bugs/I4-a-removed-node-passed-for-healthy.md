# I4. A removed node passed for healthy

Area: control. Kind: bug. State: fixed.

**Found by** a model testing deployments.

**How it showed.** A removed node idles until it is stopped. It answered `/health` with 200, so a load balancer kept it, and gave clients the map of the moment of its removal. That sent half of the slots to a node that had since gone.

**Cause.** The leader sends a removed node no more steps, and nothing that serves knew of the removal.

**Fix.** `/health` gives 503 with the cause, and the commands that describe the map give `-CLUSTERDOWN`, on which libraries ask their next seed. Commands with keys still get `-MOVED`: it may be out of date, but it makes a
library fetch a new map, which an error would not.

**Not chosen.** Keeping its map current would have the leader serve nodes that it no longer lists. Exiting invites a supervisor to start it, and a fresh start rejoins.

**Test.** `test_a_removed_node_fails_its_health_check_and_gives_no_map`.

**Cost.** None.
