# O35. Edits in etcd started shards empty

Area: control. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [R48](R48-R49-R50-a-deployment-open-to-its-network.md).

**How it showed.** The records of shards and nodes were deleted from etcd while the nodes were down, and the cluster's own record was left. Status asked for a write node. With one blank node of each role it said `Healthy`, and all 200 keys read nil, also after
the old nodes returned. Marking each node as removed did the same with no node down, and their files were deleted. Deleting all of etcd was safe, so deleting less of it was what lost data.

**Cause.** A shard that nobody remembers may start empty once every listed node has answered, so that a creation that was cut short can go on. Both the list and the claim that it is complete came from etcd.

**Fix.** Once every shard has served with its log copied, the leader notes that in the cluster's record, and each controller keeps it in its own folder. From then on only a salvage starts a shard empty.

**Test.** `EditedEtcd.ThatListsNoNodeAndNoShardStartsNoShardEmpty`.

**Cost.** One more write to etcd after a creation or an upgrade. A shard whose every node has lost its disk, while etcd is lost too, now waits for `salvage --accept-loss`.

**What failed.** The first version also withheld the leader's assurance that all nodes were heard, which shared a flag with the right to start empty. An orderly stop and one lost disk then needed an accepted loss again, which H2's test caught.

**Since then.** Controllers also [keep the list of nodes](../details/lease.md#what-controllers-keep), and a leader with a blank folder gets it from the others. It then waits for the nodes that were deleted from etcd.

**With every controller blank too.** Since 0.5.0, [a control plane that remembers nothing waits](KN4-a-blank-control-plane-guessed.md), and a confirmation starts no shard empty.
