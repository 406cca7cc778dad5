# TREE10: A merge node that was paused and replaced installed its old output

Area: storage. Kind: bug. State: fixed.

**Found by** a tester (a model). Release 0.5.0 did not have it.

## How it showed

A merge node was frozen for 30 s in a merge, and replaced. When it woke, the table that it had begun entered the tree,
and no refusal was counted. Every key was right, since the owner found the merge's inputs still in place.

## Cause

Since 0.6.0 a shard waits for a merge node that has its files, and returns to it as it wakes. That node never heard of
the epoch between. It saw itself as the first merger of two epochs, and proposed the merge of the first under the
second. The owner's fence by epoch saw only the new stamp.

## Fix

The rule: work passes only into the epoch that directly follows its own. The owner knows from its log's lineage which
epoch that was, and says so in each `Publish`. A merger that was not in that epoch drops its work and counts it as
refused. An owner of an earlier release names no epoch, which counts as unknown, so the work is dropped too.

## Other ways

| Way | Why it lost |
|---|---|
| Have the placement say since when its merger has been first | Placements are compared and stored by older programs, which would drop the field. So it would work only after `tercet upgrade`. |
| Carry work over only if the epoch's number rose by one | A proposal that was withdrawn uses a number, and etcd can give one out twice. |
| Never carry work over | Each move or failover of an owner would throw away merges of many minutes. |

## Cost

A merge is done again if its node misses a whole epoch though nobody replaced it, and at each change of epoch under an
owner of an earlier release.

## Tests

`Race.AMergerThatSleptThroughItsReplacement*`. `Race.AMergerThatStaysKeepsItsMergeThroughEpochs` holds the other side.
