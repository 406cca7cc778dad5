# PC1. Just after a step back of the clocks, a future deadline deletes its key

**Found by** a model acting as tester, in 3 of 3 runs. **Open, with no expected failure yet.**

**How it showed.** All clocks went back ten minutes. For 2.1 to 2.5 s, `PEXPIREAT key now+5min` replied 1 and deleted the key. After that it was refused, as promised.

**Cause.** `ClusterClock::Earliest` and `SetBackFrom` follow a step back only after two polls.

**Attempt.** [A patch](../patches/deadlines-after-a-step-back.patch) judges a client's deadline by the owner's own wall clock while most clocks may just have gone back. It does not cover a step that spares the owner.
It has tests, and expected failures for that rest and for the rest of NL3. It is unfinished, and has not been through CI.
