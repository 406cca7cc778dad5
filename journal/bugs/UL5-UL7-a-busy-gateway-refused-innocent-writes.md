# UL5, UL7. A busy gateway refused innocent writes

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. [The sender's fence](../sender-fence.md) caused both, and no release has them.

| Case | Before | After |
|---|---|---|
| A program with 8,000 idle connections exits, beside 200 writers | 170 got `-UNCERTAIN`; longest wait 4.0 s | None; 0.15 s |
| 1,500 connections each send a pipeline of 4,000 commands, on two cores | 212,684 got `-UNCERTAIN` | None |

Each is one run on a busy machine.

**Cause.** Each waiting writer fetched all hang-ups from the kernel, and searched that list once for each of its entries. And any wait of 2 s became a refusal, though only the gateway's own threads were late.

**Fix.** Each hang-up is fetched once and numbered, so a writer compares two numbers. A write is refused after 2 s only if another client may be gone. For a thread that is merely busy, it waits until the deadline.

**Cost.** A lock for each connection that ends.

**Tests.** `test_a_program_that_exits_with_many_connections_costs_other_writers_little`, `GatewayLosesAConnection.AThreadThatIsSlow*`.
