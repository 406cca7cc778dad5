# H13. Replacing all of a shard's holders stopped its writes and its reads

Area: control. Kind: bug. State: fixed.

Found by a model testing the tree of files.

**How it showed.** A merge node and a backup were added, and the old two removed. While the copies ran, debt never drained, writes got `-OVERLOADED`,
and a new owner's reads got `-CLUSTERDOWN`. Every node was up.

**Cause.** `draining` was a flag that placement obeyed at once and for ever. Both old holders left the placement and got no more manifests, so no tree was whole at `covered`.
[O5](O5-a-drain-outlived-its-successor.md), [R60](R60-a-refused-removal-was-carried-out.md) and [K4](K4-a-drain-into-a-full-disk.md) come from the same flag.

**Fix.** The flag in etcd is now only the operator's wish, and two rules decide what comes of it.

1. *For the node.* `CheckRemoval` has moved to `placement/rest`, and is asked ten times a second instead of once. While it fails, the node's condition is not `draining`,
   so all of placement treats it as any other node, with no special case. `remove` and status give the reason.
2. *For the shard.* The fleet now knows which holders are whole. While no holder that stays is, one draining holder is kept as the **anchor**, or brought back if it had left.
   A backup is preferred, since it can be listed beyond `backup_copies`, and so both successors copy at once. A new leader knows of no whole holder until the owner reports, and so keeps the anchor.

A move that rescues a slow holder also waits while that holder has the only whole tree. That guard has no test of its own.

**Considered and dropped.** Keeping every draining holder until its own successor is whole would need a third place for merge nodes, which the format has not.
Listing a draining merge node as the stand-in would displace the one that gives new files their second zone.

**Test.** `Drain.OneHolderStaysUntilASuccessorIsWhole`.

**Cost.** One more epoch for a shard with an anchor. If the anchor is a merge node, its successor begins to copy only when a backup is whole. The leader compares a short list for each shard's report. Not measured.
