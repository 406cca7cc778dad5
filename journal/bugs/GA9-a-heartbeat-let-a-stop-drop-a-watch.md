# GA9. A heartbeat let a stop drop a watch

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** ioredis watched a key and sent `PING` through a restart. Its `EXEC` then overwrote another client's value.

**Cause.** The stop took the refusal of any command as proof that the watching caller knew.

**Fix.** Every close of a watching connection raises [the sender's fence](../sender-fence.md).

**Cost.** That of the fence: some innocent writes of the same program are refused.

**Test.** `GatewayLosesAConnection.NoTransactionRunsWithoutItsWatch*`, `test_the_end_of_a_gateway_lets_no_transaction_run_without_its_watch`.

**Seen to fail** in a build that raises no fence: the first test.
