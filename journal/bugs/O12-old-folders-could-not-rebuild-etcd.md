# O12. Folders of 0.1.0 could not rebuild a blank control plane

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The new program was started on folders of 0.1.0, with an empty etcd and controller folder. All nodes waited for ever, and status asked for a write node. Two new nodes then formed
a new cluster in which every key was absent.

**Cause.** A node on such a folder only knocks, with `AskEntry`, until a controller has recorded its cluster. The leader dropped the cluster's id in that message, so each waited for the other.

**Fix.** A knock counts as a vote for its cluster, and now carries the number of shards. A knock without that number, from a node of 0.2.0, still forbids a new cluster.

**Test.** `FirstRelease.ItsNodesRebuildABlankControlPlane`.

**Cost.** One added field. Nothing else was tried.
