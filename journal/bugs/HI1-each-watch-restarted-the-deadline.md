# HI1. Each `WATCH` restarted the deadline

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** Four transactions that were sent together in an outage were answered after 10, 20, 30 and 35 s.

**Cause.** The deadline counted from a command's dispatch.

**Fix.** `OutageClock` adds the time that a command spent in the input while its connection waited for an outage. Counting all time since its arrival was set aside, as the tail of a long, healthy pipeline could then wait out no move. An overdue command still gets one try, so sound slots go on.

**Cost.** None that is known.

**Test.** `GatewayWaits.TheDeadlineCountsFromACommandsArrival`, `PipelinedScansAndCounts*`.

**Seen to fail** in a build that leaves out a command's wait before its dispatch: the first test.
