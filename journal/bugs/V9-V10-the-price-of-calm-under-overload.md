# V9, V10. A third slow node keeps its duties, and a frozen one is found late

**Found by** a model comparing the promises with those of 0.3.0. **Still open.** Both are costs of [rules against overload](../overload.md). For each we tried only to take the rule out.

| Id | How it shows | Without the rule |
|---|---|---|
| V9 | Slowness may cost a role only two shares, so the third slow write node of eight keeps its shards. | All three are relieved. But `ExaminationOfMany.MildSlownessCostsTwoSharesAtMost…` fails: mildly late nodes all lose their shares, which near a cluster's limit makes the next ones late. |
| V10 | After most nodes have stalled once, a frozen node is found down up to 5 s later. | It is found in time. But `ShortOfCpu.NodesAreNotFoundDownAgainAndAgain` counts 14 falls of nine live nodes, which is [R23](R23-starved-nodes-are-found-down-again-and-again.md) again. |

**Left to try.** For V9, lifting the bound while the other nodes of the role are nearly idle.

**Tests.** `KnownWithManyWriteNodes.ThreeOfEightAreSlow` and `ANodeFreezesAfterMostHaveStalledOnce` are expected to fail.
