# GATE5. A stop let the end of a transaction run alone

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

**How it showed.** ioredis sent `MULTI`, its commands and `EXEC` one by one, and 8 transactions were torn in 12 stops.

**Cause.** A stopping gateway refused commands with a parser of its own, which knew nothing of `MULTI`.

**Fix.** `ConnectionDrain` is gone, and `Session::Dismiss` refuses through the dispatcher. Each write inside a `MULTI`
leaves a mark, whatever becomes of its transaction. A client that never pauses is closed between two transactions. See
[exact repeats](../exact-repeats.md).

**Test.** `GatewayLostCalls.*` and `TheEndOfATransactionThatNeverLeft*`. The tester's script then tore 0 of 3,837.

**Cost.** A write that equals one of a lost transaction is refused by itself, though that transaction never ran.
