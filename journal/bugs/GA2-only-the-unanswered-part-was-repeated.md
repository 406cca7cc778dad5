# GA2. Only the unanswered part was repeated

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** ioredis with a timeout sent three `INCR` in a slow failover, and the third counted twice.

**Cause.** The repeat began at the second command, where the detector had recorded no start.

**Fix.** [The sender's fence](../sender-fence.md) goes by slots, wherever a repeat begins.

**Cost.** That of the fence: some innocent writes of the same program are refused.

**Test.** `GatewayRepeats.ARepeatMayHaveOtherBytes*`.

**Seen to fail** in a build that raises no fence.
