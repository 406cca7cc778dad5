# An import from Redis moved deadlines

Area: tools. Kind: bug. State: fixed.

**Found by** a model that tested 0.4.0. **Fixed.**

**How it showed.** The cluster stalled for 8 s during `tercet import --redis`. The import succeeded, and hundreds of keys expired 8 s late.

**Cause.** The deadline was `PTTL` plus the time at which the reply was handled, and replies lay unread while the import waited.

**Fix.** Each key's transaction also asks for `TIME`. One `TIME` at the start shows how far the server's clock is surely off, and that much is corrected.

**Turned down.** `PEXPIRETIME` needs Redis 7. Taken as it is, it would also expire keys at once if the server's clock were behind, which the old way got right.

**Cost.** A seventh command for each key, and the Redis user needs the right to `TIME`.

**Test.** `test_deadlines_stay_though_the_import_stalls`.
