# CN7: A denied MULTI lets its writes run one by one

Area: security. Kind: bug. State: fixed.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it showed.** The manual's user `ingest` has no `+multi`. redis-py's default pipeline got an error for it, yet one of its two writes was stored.

**Cause.** `Intake::CheckRights` refused the `MULTI` and opened no transaction, so the commands behind it ran alone. Redis does the same. It is also the cause of [TOOL5](TOOL5-a-rollback-writes-with-no-guard.md).

**Fix.** A denied `MULTI` gets `OK` and opens a spoilt transaction. Each command behind it gets the `NOPERM` that names `multi`, and `EXEC` or `DISCARD` ends it, even if the user has neither. Giving `MULTI` itself the error was the other choice. A library that waits for that reply would then put a connection back into its pool with a transaction open, as in [GATE4](GATE4-a-refused-multi-swallowed-later-commands.md).

**Test.** `Keyrings.ADeniedMultiRunsNoneOfItsCommandsAndCanBeEnded`. The table of rights in `tests/clients/test_users.py` now looks for the denial of `MULTI` in the reply to the next command.

**Cost.** The reply to a denied `MULTI` differs from Valkey's. And a tester (a model) found that phpredis throws at the first `NOPERM` and never sends `EXEC`, so that object then fails every command. Four other libraries recover, and none of five stored anything. Ending the transaction at its first error would let the rest of a pipeline run, so we kept the fix.
