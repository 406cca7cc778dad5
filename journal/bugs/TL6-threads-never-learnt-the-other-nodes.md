# TL6. A gateway's threads never learnt the other nodes

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. After the node named in `--cluster` had gone, six of eight new connections got `-CLUSTERDOWN`, for good.

**Cause.** Only an accepted login gets the chart, and each thread had its own. A thread also stopped fetching it a minute after its last client.

**Fix.** Threads share the nodes' addresses, and each keeps its latest login for as long as the nodes accept it.

**Not chosen.** Giving the addresses with a denial would tell them to strangers.

**What is left.** A process through which nobody has ever logged in knows only `--cluster`.

**Test.** `Keyrings.EveryThreadOfAnIdleGatewayFindsTheNodesThatReplacedThoseItKnew`.
