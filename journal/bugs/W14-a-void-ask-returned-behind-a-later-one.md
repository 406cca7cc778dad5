# W14. A command whose `-ASK` had become void returned behind a later one

Area: gateway. Kind: bug. State: fixed.

**Found by** a model reading the fence. It was shown in a unit test, and not on real processes. It came with the fix of [W1](W1-a-pause-lifted-the-fence.md), and was never released.

**How it showed.** Writes A and B get `-ASK`. The slot leaves again, so A's repeat gets `-MOVED`, and comes back. A new write C gets `-ASK`. B's repeat then got a second `-ASK`, and so was applied after C.

**Cause.** The fence counts `-ASK`s, and relies on their returning in the order of the commands. Asking a void one again put it at the end.

**Fix.** While any void `-ASK` of a slot is out, its commands get the `-MOVED` that voided it. All go the same way round as A, behind it.

**Test.** `Ordering.ALaterCommandIsNotAskedHomeAheadOfOneWhoseAskHasBecomeVoid`. `AskingProvesNothingAboutALaterRefusal` now expects that `-MOVED`.

**Cost.** Two more round trips for those commands.

**What we set aside.** Matching each `ASKING` to its command. A pipeline may hold the same write twice, so a match proves no more than the count. A client that sends `ASKING` unasked, or repeats out of order, has chosen that order itself.
Voiding the later `-ASK`s at each void one that returns never ends.
