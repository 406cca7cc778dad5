# GA5. Another pipeline used up the record

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** Two pipelines began with the same 3 KiB. The innocent one got `-UNCERTAIN`, and the true repeat ran.

**Cause.** Each record had one claimant, chosen by 2 KiB.

**Fix.** Nothing uses up [the sender's fence](../sender-fence.md).

**Cost.** That of the fence: some innocent writes of the same program are refused.

**Test.** `GatewayRepeats.ARepeatMayHaveOtherBytesAndComeMoreThanOnce`.

**Seen to fail** in a build that raises no fence.
