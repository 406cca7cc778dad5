# GA1. A check-and-set loop added twice

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** redis-py timed out on an `EXEC` that took 6 s, ran its function again, and one call that adds 5 left 10.

**Cause.** The second round read the new total, so its bytes differed, and the detector of repeats compared bytes.

**Fix.** We replaced the detector with [the sender's fence](../sender-fence.md). A second tester made the stall 18 s long (FG1): the library then spent the fence's ten seconds timing out on `WATCH`, which had written nothing and so renewed nothing. A fence now starts anew while a call that began under it is kept waiting.

**Cost.** That of the fence: some innocent writes of the same program are refused.

**Test.** `GatewayRepeats.ARepeatMayHaveOtherBytes*`, `TheFenceLastsWhile*`.

**Seen to fail** in a build that raises no fence.
