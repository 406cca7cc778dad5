# V25. A machine whose nodes disagreed made a second zone

**Found by** a model that compared the promises of two releases.

**How it showed.** Every machine was in `hall-a`, but two of one machine's three nodes were given `hall-b`. Status counted two zones, and a copy on that machine passed for a second zone's.

**Cause.** Since [N1](N1-one-machine-in-two-zones.md) the majority of a machine's nodes decided, even for a zone that nobody else had heard of.

**Fix.** If a machine's nodes disagree, a zone that another machine is given comes before one that none is. The majority decides only among equals. So a dispute never adds a zone.

| Not chosen | Why |
|---|---|
| No zone for such a machine | That makes it a zone of its own, which is the bug. |
| Counting the disputed zones as one | One slip would take the protection of zones from every shard in both. |

**Test.** `SharedHost.AMachineWhoseNodesDisagreeMakesNoSecondZone`.

**Cost.** The first machine of a new zone counts there only once all its nodes name it.

**What is assumed.** Between two zones that both exist, nothing says which nodes are right. Status has the trouble `two-zones` until they agree.
