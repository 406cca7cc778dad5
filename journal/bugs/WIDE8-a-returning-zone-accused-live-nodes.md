# WIDE8: A returning zone's stale suspicions got live nodes found down

Area: control. Kind: bug. State: fixed.

**Found by** a tester (a model), on 250 small machines.

## How it showed

Eight live nodes fell within half a second of a zone's return. On one machine, 18 stalls of 0.33 s at such a moment got
live nodes found down 14 times, and the same stalls 4 s later none.

## Cause

A verdict is meant to rest on `suspect_after` of silence at a neighbour, and then one failed probe of half that time. A
node that was cut off suspects every neighbour, so the probe alone convicted.

## Fix

A suspicion stands for that silence only if its accuser saw it begin: it heard the accused at its last report, that
report was timely, and the leader has not heard the accused since. Any other suspicion still sets off probes, which must
then fail for `suspect_after` longer. A killed process turns probes away, and is found at once either way.

Ignoring nodes for some time after their return would have needed a timer, and left a dead node with no accuser. Asking
that nobody has heard the accused for `suspect_after` does not work, since reports come less often than that.

## Cost

A frozen node whose only accusers have just returned, or have just met a new leader, is found 400 ms later.

## Test

`Failover.ANodeThatReturnsGetsNobodyFoundDownForABriefStall`.
