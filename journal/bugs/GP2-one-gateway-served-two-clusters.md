# GP2. One gateway served two clusters

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that read the code of the links, before any release had it. **Fixed.**

**How it showed.** One address of `--cluster` belonged to another cluster, as happens when a node is removed and its address is reused. Connections to the same gateway
then read different values of one key, with no error.

**Cause.** A thread believed any address of `--cluster` while it had no link, so that a gateway would follow a cluster that was created anew. Each thread chose for itself.
By the code it also chose again for each new login, after losing its links, and at each restart.

**Fix.** The first cluster that any thread meets is the gateway's only one, and a successor inherits it. A node's denial now carries the cluster's id, so
that another cluster's password is not taken for a wrong one. To change clusters, the operator stops the gateway and starts it again, as the error says.

**What remains.** A gateway that starts afresh can't know which of two clusters is meant, and takes the first that answers. If the two have different passwords, its clients are then denied.

**Test.** `test_it_serves_one_cluster_though_another_has_taken_an_address`, in `tests/ops/gateway`.
