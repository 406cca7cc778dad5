# C4. `EXEC x` left the transaction open

Area: gateway. Kind: bug. State: fixed.

**Found by** a model comparing replies with Valkey's.

**How it showed.** After `MULTI`, `SET` and `EXEC x`, every later command got `QUEUED` and was never applied.

**Cause.** A refused `EXEC` was treated like a refused command in the queue, which spoils the transaction but keeps it.

**Fix.** Any refusal of `EXEC` itself ends the transaction, and replies `-EXECABORT` with the cause, as Valkey does.

**Test.** `KeyCommands.ARefusedExecEndsItsTransaction`.

**Cost.** None. Nothing else was tried.
