# CN7: A denied MULTI lets its writes run one by one

Area: security. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** The manual's user `ingest` has no `+multi`. redis-py's default pipeline got an error for it, yet one of its two writes was stored.

**Cause.** `Intake::CheckRights` refuses the `MULTI` and opens no transaction, so the commands behind it run alone.

**A fix, not yet tried.** Open a spoilt transaction, and refuse its commands and its `EXEC`.

**Test.** `test_a_denied_multi_runs_none_of_its_writes` in `tests/known/test_gateway_clients.py`.
