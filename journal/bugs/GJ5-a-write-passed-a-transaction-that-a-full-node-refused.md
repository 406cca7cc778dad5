# GJ5. A write passed a transaction that a full node had refused

Area: gateway. Kind: bug. State: fixed.

**Found by** a model, as a lead, and reproduced in the simulator. **Fixed.**

**How it showed.** A node had memory for a transaction's text, but not for its steps. The client got a bare `-EXECABORT`, and the `INCR` behind it was applied.

**Cause.** The node refused one queued command, but a gateway gets only the reply to `EXEC`, which was no refusal.

**Fix.** The node turns the whole request back as overloaded. The gateway sends it again, and keeps the slot's later writes behind it.

**Cost.** Such a transaction waits before it fails.

**Test.** `GatewayOrder.ATransactionWaitsForANodesMemoryAndNoWritePassesIt` showed both faults without the fix.
