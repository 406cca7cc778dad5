# TB2: A sliding expiry hinders a rollback

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), in the fix of [OT1](OT1-a-rollback-revives-a-key-that-was-expired.md).

**How it shows.** A mistake deleted 300 sessions, and their users went on sending `GETEX key EX 3600` or `EXPIRE key 3600`. The rollback put back none. Release 0.6.0 put back all.

**Cause.** Those commands logged a no-op for an absent key whatever the deadline, though these clients want the key to live.

**Fix.** Only an order that can't prolong a key logs one: its deadline has passed, or it has `NX` or `LT`.

**What it costs.** A plain `EXPIRE key 1` looks like a prolonging, so the key comes back, as in 0.6.0. To tell them apart the log would need a no-op with a deadline, which [came later](OT1-a-rollback-revives-a-key-that-was-expired.md#a-deadline-that-is-still-to-come).

**Test.** The cases "prolonged" and "taken and prolonged" of `test_it_undoes_the_period_and_no_later_write`.
