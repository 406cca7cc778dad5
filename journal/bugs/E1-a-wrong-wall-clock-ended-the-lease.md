# E1. One wrong wall clock ended an owner's lease

Area: time. Kind: bug. State: fixed in part.

**What happened.** With no controller, an owner whose wall clock jumped 16 minutes ahead refused reads and writes at once. We promise 15 minutes of service,
and that wrong clocks on up to half of the machines change nothing. With a controller, the jump could still refuse requests until the next report. No data was lost.

**Cause.** The lease counts the wall clock too, for a paused virtual machine whose boot clock stands still. It took every jump for such a pause.

**Fix.** What a node's wall clock gains on half of the listed machines no longer counts. Requests wait up to 3 s for their answers before they are refused.
[The decision](../owner-lease.md#a-wall-clock-that-jumps) has the options.

**Tests.** `Lease.IsNeitherShortenedNorLengthenedByAWallClockThatJumps` fails without the fix. `Lease.EndsFor...` and `Lease.EndsOnceMost...` show that a pause still counts.

**What is left.** A jump of most wall clocks, while no controller renews, shortens the lease by as much. It looks exactly like a pause of those machines.
