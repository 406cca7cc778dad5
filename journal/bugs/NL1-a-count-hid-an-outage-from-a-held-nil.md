# NL1: A count hid an outage from a nil that was held back

Area: gateway. Kind: bug. State: fixed.

**Found by** `GatewayWaits.ANilWaitsForACountAndForALongPipeline`, when other changes shifted which node the simulator chose.

**How it showed.** A pipeline of a `GET` of an absent key and a `DBSIZE` met a dead owner. The nil left after 0.8 s, though the gateway holds it through an outage, so that go-redis 5 does not take a later reply for another command's.

**Cause.** The gateway tells an outage from a slow pipeline by whether a request has been turned back or has lacked a link. A count goes to any node. If that node is up, it waits for the dead owner and says nothing, so the pipeline passed for slow. The test had passed only while the count happened to go to the dead node.

**Fix.** Before it lets a nil go for slowness while a scan is under way, the gateway looks whether it reaches every owner. If not, that is an outage.

**Test.** The same, unchanged.

**Cost.** A nil beside a slow scan can wait 0.4 s longer while links open.
