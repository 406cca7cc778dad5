# QR5. A second loss forgets the first

Area: gateway. Kind: bug. State: open.

**Found by** a tester (a model) of [exact repeats](../exact-repeats.md).

**How it shows.** A redis-py pipeline takes 18 s over a thin link. Its connection is killed after 2 s, and the repeat's
13 s later. About 98 of 800 counters double, and 166 with 0.6.0.

**Cause.** A refused write leaves no mark. So the second fence has only what the repeat applied, and the first has ended
during the repeat.

**A fix not yet tried.** When a pipeline that has had refusals is cut off, start the fences that refused it again, up to
a minute after they were raised. It must not bring back [QR4](QR4-late-refusals-renewed-the-quarantine.md).

**Test.** `test_a_long_repeat_that_is_lost_too_leaves_its_refused_writes_in_quarantine` in `tests/known`.
