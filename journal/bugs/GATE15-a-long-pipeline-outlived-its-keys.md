# GATE15. A long pipeline's first writes ran twice

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

**How it showed.** A reset came 17 s into a pipeline over a thin link, and up to 9,196 counters doubled.

**Cause.** Keys were dropped after 5 to 10 s. The fence would also have ended before the repeat had arrived.

**Fix.** Marks are kept for a minute, and a repeat that has begun under a fence is refused to its end. See [exact
repeats](../exact-repeats.md).

**Test.** `APipelineThatTakesHalfAMinuteToArrive*`.

**Cost.** Memory. The start of a call that pauses between its pieces and takes over a minute is still forgotten.
