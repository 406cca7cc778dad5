# QR5. A second loss forgets the first

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model) of [exact repeats](../exact-repeats.md).

**How it showed.** A redis-py pipeline takes 18 s over a thin link. Its connection is killed after 2 s, and the repeat's
13 s later. About 98 of 800 counters double, and 166 with 0.6.0.

**Cause.** A refused write leaves no mark. So the second fence has only what the repeat applied, and the first has ended
during the repeat.

**Fix.** A connection remembers that fences have refused a pipeline of it, for as long as it would remember a write, and
through reloads. If it is lost in that time, its sender's fences that stood then begin anew, even if they have ended. None
lasts for over a minute that way.

**Not chosen.** To let each refused write leave its mark. That misses what the repeat had yet to reach, and each refusal
could raise a new fence, for ever.

**Tests.** `ALongRepeatThatIsLostTooIsKnownTheThirdTime*`, `RepeatsThatAreAllLostKeepTheirFenceForAMinute`, and on real
processes `test_a_long_repeat_that_is_lost_too_leaves_its_refused_writes_in_quarantine`. The run with redis-py on a thin
link was not repeated.

**Cost.** A program that loses every refused pipeline, as by a reset at its first error, is refused for a minute and not
for ten seconds. Calls of under 1 KiB don't count, so that [QR4](QR4-late-refusals-renewed-the-quarantine.md) stays away,
nor do calls that are seen to be cancelled. A repeat that comes over a minute after the first loss still runs.
