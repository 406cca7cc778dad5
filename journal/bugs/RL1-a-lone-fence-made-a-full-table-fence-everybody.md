# RL1. One lone fence made a full table fence everybody

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. It came from [the fix of JL6](JL6-JL7-JL13-the-table-of-fences.md). **Fixed.**

**How it showed.** One program hung up inside `MULTI`, and 600 of another user with a watch. Each later loss of that user then refused every user's writes for 10 s.

**Cause.** A full table tried to fold only one fence. That one had no other of its kind, so the new fence went to the place that holds for everybody.

**Fix.** If a fold fails, the fences of the other kinds are tried.

**Test.** `GatewayLosesAConnection.ALoneFence*` had the bystander refused without the fix.
