# V9, V10. A third slow node keeps its duties, and a frozen one is found late

Area: control. Kind: bug. State: open.

**Found by** a model comparing the promises with those of 0.3.0. **V9 is fixed, and V10 is still open.** Both were costs of [rules against overload](../overload.md). For each we tried only to take the rule out.

| Id | How it shows | Without the rule |
|---|---|---|
| V9 | Slowness may cost a role only two shares, so the third slow write node of eight keeps its shards. | All three are relieved. But `ExaminationOfMany.MildSlownessCostsTwoSharesAtMost…` fails: mildly late nodes all lose their shares, which near a cluster's limit makes the next ones late. |
| V10 | After most nodes have stalled once, a frozen node is found down up to 5 s later. | It is found in time. But `ShortOfCpu.NodesAreNotFoundDownAgainAndAgain` counts 14 falls of nine live nodes, which is [R23](R23-starved-nodes-are-found-down-again-and-again.md) again. |

**The fix of V9.** The bound is gone. Slow nodes are [relieved one after another](../relief.md) while that helps. The three of the old test, with round trips of 24 ms and no clients, now all keep their shards, since they harm nobody.

**Tests.** `UnderLoad.ThreeSlowLinksAreRelievedOneAfterAnother`. `KnownWithManyWriteNodes.ANodeFreezesAfterMostHaveStalledOnce` is expected to fail.
