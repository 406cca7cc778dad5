# STV1: A starved cluster serves less than with 0.6.0

Area: speed. Kind: bug. State: fixed.

**Found by** [the comparison](../cost-of-the-fixes-of-0.7.0.md) of this release with 0.6.0.

**How it showed.** With most of its CPU stolen, one run of three served an eighth of the rate. Under a planted stutter it served about a sixth less than 0.6.0, and with 256 connections a third as much. No answer was wrong.

**Cause.** A stall puts every busy connection in doubt. The gateway looked each write up once for each doubt, and a write that waited for them began its wait again with each new input.

**Fix.** [One look at the doubts serves a whole input.](../doubts-in-a-stall.md) Under the same stutters it now serves as much as 0.6.0, or up to 8% more. The run with stolen CPU was not repeated.

**Test.** `GatewayRepeats.AStreamKeepsPaceBesideALongCallThatHasStalled`. Without the fix none of its 3,000 writes is answered while they flow.
