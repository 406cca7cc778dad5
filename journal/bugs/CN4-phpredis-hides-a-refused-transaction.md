# CN4: phpredis hides a refused transaction

Area: gateway. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** phpredis 5.3.7 sent `MULTI` inside a pipeline while the gateway refused writes. All 100 calls returned an empty array with no error, and none was applied.

**Cause.** The gateway answers `+QUEUED`, and refuses only at `EXEC`. The library seems to take that error for an empty result; its source was not read. Valkey refuses as a command is queued, which the library does report.

**A fix, not yet tried.** Refuse a write as it is queued, where the refusal is known by then.

**Test.** `test_phpredis_learns_that_its_transaction_was_refused` in `tests/known/test_gateway_clients.py`.
