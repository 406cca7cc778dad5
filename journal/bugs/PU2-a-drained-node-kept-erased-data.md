# PU2. A drained node kept erased data, and nothing said so

Area: security. Kind: bug. State: fixed in part.

**Found by** searching every file of a cluster of real processes after `tercet remove` and `tercet purge`.

**How it showed.** A drained node's log file still had deleted keys and values. The manual excepted only nodes that were removed
while down, and the command's list of what it leaves did not mention removed nodes.

**Cause.** A drain ends when the node keeps no live record. Dead records stay in its open and spare segments, and a purge asks
only the listed nodes.

**Fix.** At first we only changed the manual, and a model acting as tester showed it again (KN8). Now a drain ends with the last step of a purge: the node replaces its log's files, waits until
its folders list no older file, and syncs. It does so only while it keeps nothing of any shard, and it deletes only what it had given up
already, so the step can't cost a copy. Log that an archive lacks is held for up to 30 s, as in a purge.

The removal's record in etcd says whether that happened. `tercet remove` prints it, and `tercet purge` names each removed node for which
it did not: one that was down, could not work, ran an earlier release, or had not finished in 40 s.

| Not chosen | Why |
|---|---|
| The node erases its folder once it hears that it is removed | Operators switch it off as soon as the command returns. And a node that was removed while down would erase what may have become a last copy. |
| Waiting for the erasure without a limit | A node whose disk fails is the one that most needs removing. |

**What is left.** Nothing can erase a disk that is away. The cluster never knows of a disk that was swapped, so the purge ends with a sentence about those.
At first it also [forgot removals](FK1-a-purge-forgot-a-removed-node.md).

**Tests.** `Purge.ADrainedNodeKeepsNoData*` and `Purge.NamesTheRemovedNodes*`.

**Seen to fail** in a build whose drain erases nothing: both tests. Three log files still had the data.
