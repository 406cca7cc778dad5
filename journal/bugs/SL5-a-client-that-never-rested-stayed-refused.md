# SL5. A client that never rested stayed refused

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester, before any release had it. **Fixed.**

**How it showed.** A client connected in the ten seconds after a crash or a stop, and always had a command under way. Its writes, or its transactions of reads, were refused for minutes, and not once.

**Cause.** A refusal counted as known to the program only when its call had ended, and such a client's call never ends. [GM1](GM1-after-a-crash-the-late-rest-of-a-multi-ran-alone.md) and [RL3](RL3-a-transaction-of-reads-passed-a-lost-watch.md) had made more commands depend on that.

**Fix.** A refusal also counts once it is ten seconds old and the client has read it. After that, transactions of reads pass a fence that has ended. Writes that could be a repeat are still refused for the minute that a long call may last.

**Cost.** A program that reads a refusal and goes on with the same lost `MULTI` for over ten seconds is not stopped, just as one that rests between its commands.

**Test.** `test_a_client_that_never_rests*` waited a minute in vain with the program before the fix.
