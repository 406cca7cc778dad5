# X5. A restart during a partition handed the time to a minority

Area: time. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** Two write nodes of seven machines were 30 days ahead, and outvoted. Four merge nodes fell silent, and the write nodes restarted in turn.
One `GETVERSION` later, writes of an older version brought back all ten deleted keys.

**Cause.** Votes were only in memory, and a new process counted only the machines that were up.

**Fix.** That of [W4a](W4a-a-minority-of-clocks-decided.md): a starting node takes the time from one that runs, and otherwise needs most of all listed machines.

**Test.** `VersionsOnSevenMachines.ARestartDuringAPartitionDoesNotHandTheTimeToTwoClocks`.

**Cost.** None beyond W4a's. Keeping the votes on disk was not tried, since they are offsets from a boot clock that a reboot resets.
