# When the next node may be stopped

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
| The rest of `test_ready.py`, `PacedByAProbe.*` and `Probes*` | 0.5.0 has neither the pages nor the flag. They were not run against builds that lack only the muster or the latch. |

## A seed that moved

The new messages changed the draws of `Fleet.OutlivesAMassFailureAndCostsANodeNoMoreWhenLarger`, which then failed once, with 116 shards serving where 115 should.
Three shards had lost both holders of a file. At the instant that the test judges, status still counted one of them as serving. It no longer did a second later, and listed all three as stuck after two.
No client's answer was in question. We changed neither the test nor the count, so other draws can meet this lag again.
