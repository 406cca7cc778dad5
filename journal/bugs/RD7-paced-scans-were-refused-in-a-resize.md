# RD7. Paced scans were refused in a resize

Area: scans. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** 10 of 60 scans that waited for their user's rate got `-CLUSTERDOWN` when a node was added. A gateway that was frozen for 11 s likewise refused its requests on waking (TL7).

**Cause.** Trouble was dated from the sending, so the deadline had passed before the new owner was asked.

**Fix.** Of a paced scan's time at a node, at most a third of the deadline counts. Leaving all of it out would let a real outage last for minutes. After a freeze of half the deadline, the deadline begins again.

**Cost.** A paced scan may wait longer before an outage refuses it.

**Test.** `Keyrings.ScansThatWaitForTheirRate*`, `GatewayWaits.ItsOwnFreeze*`.

**Seen to fail** in a build that excuses no wait for the rate: the first test.
