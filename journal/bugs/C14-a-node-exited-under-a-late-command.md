# C14. A node that stopped in order cut off a command that came as it closed its log

Area: gateway. Kind: bug. State: fixed.

**Found by** the simulator's rolling upgrade, in seed 4, after other changes had shifted its timing.

**How it showed.** A scan on a backup ended with a reset connection, where a rolling restart should give only redirections.

**Cause.** A leaving node checked that it was idle, then closed its log and stored its identity, and exited. Commands were still taken during those two syncs.

**Fix.** It looks again after them, and exits only when idle or at its deadline.

**Test.** `Rolling.ForthAndBackAndForthGivesOnlyRedirectsOnABusyMachine` showed it, by chance. `LeavingLate.ACommandThatComesWhileTheLogIsBeingClosedIsAnswered` aims at that moment, which it learns from a first run of the same seed.

**Cost.** None. **What is left.** A command that is on the wire at the very exit is still cut off, as with any server.
