# X41. While etcd was rebuilt, two wrong clocks of nine brought deleted keys back

Area: time. Kind: bug. State: fixed.

**Found by** a model testing for wrong answers.

**How it showed.** A cluster of nine machines was stopped, and etcd came back empty. Two merge nodes whose clocks were 30 days ahead started a few
seconds before the rest. Writes of an older version then brought back all eight deleted keys, in 4 runs of 4.

**Cause.** The fix of [W4a](W4a-a-minority-of-clocks-decided.md) asked for most of all listed machines. A leader that rebuilds etcd lists only the
nodes that have reported and those that their epochs name, so two clocks were all of the list. Every later node copied their time, and the owners
logged it. An etcd from when the cluster was smaller did the same, and clocks that were behind set deadlines in the past.

**Fix.** Each node keeps the number of machines in `node/machines` (`MachineCount`), and tells it in its answer to `clock.ask`. The first time after a
stop needs most of the highest number that is listed, remembered or heard. The number falls when a machine leaves the list, and follows the list once the
time is agreed. It also does so after a wait of a deadline's length, since forgotten machines may never return, and every older deadline has passed by then.

**Tests.** `VersionsAfterGrowth.*`: four for the bug, and three that the time is still agreed after machines are lost or removed.

**Cost.** One field in `ClockReading` and one small file, both of which 0.2.0 ignores. Each node writes the file when the number changes. If half of the
machines are lost for good together with etcd, the time is unknown for `keep_versions_for`, and keys that are deleted meanwhile keep their versions until
they are written again. A full start can wait as long if a node that was down while the cluster shrank by half takes part.

**Options that lost,** all on paper:

| Option | Why not |
|---|---|
| Wait until the leader knows all nodes | After a stop of the whole cluster it may never do so, and a leader on an old etcd believes that it does. |
| Wait until every shard has a placement | The placements of a few shards name only a few machines, and an old etcd has them all. |
| Copy only a time that enough machines agreed on | An owner among the first machines would still log their time. |
| Keep the number in `node/identity` | Rewriting that file in a folder that was emptied under a running node would vouch for a log that is gone. |

**What that left.** If every node that starts first is blank, was last run by 0.2.0, or has been down since the cluster was smaller, none of them can know
that the list is short. To them it is a small cluster whose clocks all agree. `BlankNodesWithEarlyClocksStartFirstUnderAnEmptyEtcd` showed it.

**The second fix.** No vote can close that case, so after `tercet upgrade` a version's life [counts only measured time](../measured-time.md), and no wall clock takes part.
The test has moved to `MeasuredTimeOnNineMachines`. The vote remains for clusters that have not been upgraded.
