# PL3. Commands behind paced scans failed in a failover

Area: scans. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** When an owner was killed, reads and writes that were pipelined behind paced scans got `-CLUSTERDOWN` and `-UNCERTAIN`.

**Cause.** Only a scan's own wait for the rate was excused, so the others were past their deadline when the link broke.

**Fix and cost.** Those of [PL2](PL2-pipelined-paced-scans-were-refused-in-a-resize.md). A write whose reply has waited for longer than its receipt lasts is still uncertain.

**Test.** `PacedScans.CommandsBehindThemSeeNothingOfAFailover` got `-CLUSTERDOWN` without the fix.
