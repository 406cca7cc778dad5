# QR10. A slow repeat with gaps or small pieces ran twice

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a sweep of `GatewayLostCalls`, in one of about 330 runs, and by trying the lead of [QR9](QR9-a-slow-repeat-got-to-its-lost-writes-too-late.md). All three cases were shown in the simulator only.

**How it showed.** A client on another machine takes over ten seconds to repeat a pipeline. Its [attempt](../exact-repeats.md#when-a-fence-ends) ends too soon, and the writes behind that run twice.

| Case | Cause |
|---|---|
| An outage kept the start of the lost call from leaving | Only a quarantine's refusals excused the writes that ran in the repeat. |
| Most writes of the lost call were refused, here and there | They were excused only up to the repeat's first refusal. |
| Two pieces in a row are under 1 KiB | That alone ended the attempt. Only some libraries promise to write large pieces. |

**Fix.** A connection counts the writes that it has refused or given up unsent, and forgets them as it forgets marks. Its fence takes the count, and a repeat may run that many more writes than it has had refused.
This one rule replaces QR9's lead-in, and passes all of its tests. And unless the library is known to write large pieces, they need only have been large on average.

**Not chosen.** To let each unsent write leave a mark would refuse writes that can safely run, and each refusal could raise a new fence. To keep every attempt that has had a large piece would hold a pooled connection's small calls back for a minute.

**Tests.** Four more cases of `GatewaySlowRepeats`, of which three fail without the fix. The other holds that a client whose calls are mostly small is free after ten seconds.

**Cost.** A remote client that never pauses for 400 ms may have equal writes refused for up to a minute more in two new cases: while it has run no more writes than its lost connection had refused, and for one small call for each KiB that its pipelines had to spare.
It looks through the fences at each piece.

**What is left.** A repeat that takes over ten seconds, and pauses for 400 ms or comes wholly in small pieces, looks like new calls.
On real processes, a repeat's `INCR` ran twice behind 12 s of reads and a pause of 600 ms, and was refused with no pause. `test_a_slow_repeat_that_pauses_does_not_run` is its expected failure.
The fix also caused [QR11](QR11-an-older-fence-hides-a-slow-repeat.md), which is mended.
