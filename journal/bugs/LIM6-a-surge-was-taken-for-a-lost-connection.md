# LIM6. A surge was taken for a lost connection

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

**How it showed.** With 1,000 deep pipelines and no fault, 48,518 writes were told that their client had lost a
connection.

**Cause.** A write that had waited too long for a busy thread got the error of a repeat. So did one that met a doubt in
the moment of its posting.

**Fix.** The gateway's own lag gives `-OVERLOADED`, and a new doubt does not count as unanswered. See [exact
repeats](../exact-repeats.md).

**Test.** `AThreadThatNeverLooks*`.

**Cost.** None.
