# R86. A node that was removed in a cluster's first minute came back by name

Area: control. Kind: bug. State: fixed.

Found by a model reading the project's records.

**How it showed.** One of the first nodes was removed, and etcd was emptied. Status listed it again, down.

**Cause.** Nodes keep the list of founders for a minute, and a rebuilding leader lists them all.

**Fix.** A node drops a founder that its map has dropped. It does so only once every shard is active and the leader knows all nodes, since until then the list is what keeps a shard from starting blank.

**Test.** `Removal.AFounderStaysForgottenWhenEtcdIsEmptiedInTheFirstMinute`.

**Cost.** One more write of the node's identity for each such removal.
