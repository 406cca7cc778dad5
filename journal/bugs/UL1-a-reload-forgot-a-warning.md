# UL1. Each reload refused a warned connection again

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. [The sender's fence](../sender-fence.md) caused it, and no release has it.

**How it showed.** A connection that had had its one refusal for a lost watch got another after each reload, for ten minutes.

**Cause.** The hand-over had a field for that, which was never filled in.

**Fix.** It is, at no cost.

**Test.** `GatewayLosesAConnection.NoTransactionRunsWithoutItsWatch*`.
