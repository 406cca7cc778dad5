# PL4. A killed client's held writes ran

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** Up to 2,291 pipelined `INCR`s ran after `CLIENT KILL` had replied.

**Cause.** A kill stopped the reading of commands. Writes that waited at the gateway for the reads before them were still sent.

**Fix.** A killed client's waiting commands are withheld, and get an error. For a write in doubt, the owner is only asked for its receipt. A client that kills itself still has its earlier commands run.

**Cost.** One more load for each command that is sent from a lane.

**Test.** `FindingTheCause.AKilledClientsWritesThatWait*`. Without the fix, the held write ran.
