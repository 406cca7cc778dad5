# RO5: A take-over that was refused at once still fenced the source

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** Only some slots of a standby followed. `promote --take-over` was refused, but the follower left its fence, so neither site took writes.

**Cause.** The command's first question to the shards already carried the order to fence.

**Fix.** It gives that order only once the shards' answers allow a take-over, as a planned switch does.

**Cost.** A take-over takes one more round of questions, 100 ms. The refusal of [RO3](RO3-a-smaller-standby-dropped-archived-writes.md) still comes after the fence, and says so.

**Test.** `PartlyFollowingStandby.RefusesATakeOverAndLeavesTheSourceAlone`, which was written first and failed in both its cases.
