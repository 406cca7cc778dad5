# GA7. `CLIENT KILL` made a library repeat

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** Default redis-py was killed in a pipeline of 200,000 `INCR`, and left 208,536.

**Cause.** Only a close by the client, after a stall, left a record.

**Fix.** Every end of a connection goes through one verdict, which may raise [the sender's fence](../sender-fence.md). That covers evictions, revoked logins and protocol errors too.

**Cost.** That of the fence: some innocent writes of the same program are refused.

**Test.** `GatewayLosesAConnection.APipelineThatAnOperatorCuts*`.

**Seen to fail** in a build that raises no fence.
