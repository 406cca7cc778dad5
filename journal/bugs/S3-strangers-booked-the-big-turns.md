# S3. A stranger could book all the turns for big commands

Area: security. Kind: bug. State: fixed.

**Found by** a model testing what one client can do to a node.

**How it showed.** 2,000 times, a stranger sent one line of 8,000 words and hung up. An authenticated `MGET` of 5,000 keys then took 31 s on an idle node.

**Cause.** A big command moved a shared time on before its password was checked, and a closed connection never gave its turn back.

**Fix.** Strangers book nothing. Big commands now queue at a `Turnstile`, as slot maps already did, and a turn is taken only by a session that is still open when it comes. The shared time is gone.

**Test.** `Fairness.StrangersBookNoTurnsForBigCommands`.

**Cost.** None seen. Nothing else was tried.
