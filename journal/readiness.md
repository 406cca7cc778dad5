# When the next node may be stopped

Area: control. Kind: decision. State: current.

## The problem

A node's `/health` gave 200 as soon as it had a map, 0.3 s after a start on an empty disk. A rolling replacement that waited for it lost the deep files of all 8 shards, in 3 of 3 runs ([OU5](bugs/OU5-a-rolling-replacement-lost-every-shard.md)).
The runbook's own wait looked for the word `Healthy`, and so never ended while any trouble stood.

## What a node's readiness means

| Option | Verdict |
|---|---|
| The node has its own copies | Not enough. A replacement with a new name, or one whose shards have gone elsewhere, has nothing to copy while others still do. |
| The cluster is healthy now | One fault would make every node unready, and an orchestrator would take them all out of service. |
| **The leader has once found the cluster healthy with this process in it** | Chosen. The node latches it. It says nothing of later faults, so the runbook also runs `status --wait`. |

`/health` could have stayed as it was, with a warning in the manual. But scripts that wait for it exist, and lose data. It now fails whenever `/ready` does.
The price is that a node which restarts beside a lasting fault fails `/health` though it serves. The leader's `/health` also fails while a shard is down to one copy.

## Stale verdicts

Reports show a silent machine as up for about a second, and the leader keeps a large cluster's status for 0.4 s. So:

- A node asks only once it has a map, which shows that the leader has put it in the place of its predecessor.
- The leader answers by a muster that began after the question. It holds one only when the reports look healthy, so a long copy costs one look at the shards in 250 ms, or in 2 s at 4,000 nodes.
- `status --wait` never goes by its first answer. The second comes 0.5 s later, which outlasts the kept document.

## How the node hears

| Option | Verdict |
|---|---|
| A flag in the reply to each report | Comes up to 0.5 s after status has said healthy, and a leader of 0.5.0 looks like one that says no for ever. |
| The probe asks the leader | Would not latch unless somebody had probed in time, and strangers could start musters. |
| **A question of its own, which the leader holds for up to 2 s** | Chosen. Any muster answers it, also that of `tercet status`. A leader of 0.5.0 rejects the question, and the node then reads that one's status instead. |

The last part can go when 0.5.0 may no longer run beside this program. Nothing here was timed at 1,000 machines.

## Seen to fail

| Test | Without the fix |
|---|---|
| `test_a_rolling_replacement_by_empty_nodes_loses_nothing[health]` | On 0.5.0, shards are down to one copy when the probe passes. |
| The rest of `test_ready.py`, `PacedByAProbe.*` and `Probes*` | 0.5.0 has neither the pages nor the flag. Builds that lack one part each were tried later, as below. |

## A seed that moved

The new messages changed the draws of `Fleet.OutlivesAMassFailureAndCostsANodeNoMoreWhenLarger`, which then failed once, with 116 shards serving where 115 should.
Three shards had lost both holders of a file. At the instant that the test judges, status still counted one of them as serving. It no longer did a second later, and listed all three as stuck after two.
No client's answer was in question.

The cause was the grace of a new epoch. For a second, until its owner had asked the holders, status took every holder to have the files, even one that had just been listed and was empty.
The grace now covers only nodes that were whole by the last owner's word, or all if this leader has heard none. The failing seed passes with that change, and fails with only that change turned off.
Our first guess was another bug, which was real too: a holder that lacked the newest file counted for up to 5 s after both nodes that had that file had gone. Mending it alone left the seed failing.
Each has a test in `ThreeHolders` that fails without its fix. Eight other seeds had passed before either fix.

## A second try

A model that did not write this tried it on real processes, once each.

| Try | Result |
|---|---|
| Every disk emptied in turn under writes, paced by `/ready`, `/health` or `status --wait` alone: with one node of each role, with new names, with the leader restarted at each step, under a leader of 0.5.0, and on two machines by node and by machine | Eight runs lost nothing, and no step ended with a shard on one copy. |
| A node of each role added under a closed-loop load | Ready within 2 s. The `/health` of the leader and of an old node never failed. |
| A restart while another node is down for good | Ready within 25 s if no node could take the dead one's place. Beside a third backup it waits for that one's 10 minutes, or for `remove`, and says so. |
| A purge after removals under a leader of 0.5.0, and after the loss of etcd and the controller's folder | It named each node that was down. It also named one that was erased in the last 30 s before the loss, which `confirm-erased` ends. |
| A follower with an empty folder | **Broke.** It passed `/health` while it failed `/ready`. |
| A replica whose primary is replaced by an empty one during an import | **Broke.** The walk ended early, with exit 0. The import now fails when a replica's replication id changes. A full resync under the same id brings the same history, so it is let pass. |
| An export of a standby whose follower has died | **Broke.** It now warns, from status. A refusal would hinder the export after a disaster. With `--connect` it still can't tell: the lag would have to travel in the cluster map. |

One build with a switch for each part of the fixes showed which tests guard what. Two parts had no guard:

- Without the muster every test passed, since the newcomer made shards move, and so the cluster was unhealthy anyway. `ProbesOfOneShard` now fails without it.
- Without counting a later process's removal, `Purge.DoesNotNameANodeThatRestarted...` passed. Its absent node stopped in order, and so still saw the restart. It is killed now.

The other tests of the probes, forgotten nodes, closed metrics and the upgrade's refusal each failed without their part.

A third model polled status every 30 ms while four nodes joined and all three holders were removed under writes. With the stricter count of holders, `serving` dipped for under 0.1 s at a time, as with 0.5.0, and `healthy` changed as often.
