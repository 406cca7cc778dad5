# SL1. A crash forgot a watch that had been handed over

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** Ruby's redis 4.8 watched a key. The gateway was reloaded and then killed, or killed in the second of its orderly stop. 13 s later the transaction ran, and overwrote another client's `INCRBY`.

**Cause.** The [count of open watches](RL2-a-late-connection-forgot-its-lost-watch.md) was kept only by a connection's steps. One that was handed over took none until it sent something, and one that a stop drained took none at all.

**Fix.** A connection counts its watch and its open `MULTI` as soon as it is taken over, and a stop counts a watch until it has raised its fence.

**What is left.** A watch is not counted while its connection is on the way from one thread or process to the next. A crash in that moment has only its ten seconds.

**Test.** `test_a_crash_forgets_no_watch_that_has_left_its_first_thread` failed in both cases with the program before the fix. The tester's script passes.
