# WA1. A refused `WATCH` was answered with OK

Area: gateway. Kind: bug. State: fixed.

**Found by** the simulator's sweep, before any release. **Fixed.**

**How it showed.** A direct client's `WATCH` got OK, another client changed the key, and `EXEC` was applied all the same.

**Cause.** One request had two outcomes. The node's memory for replies was full, so it refused the `WATCH` and took its keys off the connection's list.
The request still waited for its place in the log to commit, and that ended as `-UNCERTAIN`. An uncertain `WATCH` is answered with OK, and spoils its
entries in the list so that `EXEC` aborts. But no entries were left, so `EXEC` ran with no guard.

**Fix.** Once an error has taken the keys off the list, that error is the reply. `Watches.OneThatIsRefusedAndThenUncertainIsNotAnsweredWithOk` tests it.
