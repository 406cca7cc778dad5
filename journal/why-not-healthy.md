# Status names why it is not healthy

Area: control. Kind: decision. State: current.

On a busy machine, `make run` ended with `NOT HEALTHY` while every shard served and was fully copied, and no line said why.

`healthy` was one long condition, and the words came from other code. Several of its terms had no words at all: a node on probation after it was found down twice, a node whose
silence is still in doubt, a balance that is due, and a map that nodes wait for. Which one that run met is not known. On a starved machine the first is likely, as shards had moved with no fault.

| Option | Outcome |
|---|---|
| Make each a trouble | Only reasoned. Troubles raise alerts and ask for a cure, and these pass by themselves. The next new term could again have no words. |
| Build a list of reasons, and call the cluster healthy if it is empty | Chosen: `WhyNotHealthy`. No term can exist without its words. |

The conditions themselves have not changed.

**Tests.** `Health.ANodeOnProbationIsNamedThoughEveryShardIsWell` and `StatusView.TheReasonsFollowTheHeadline`.
