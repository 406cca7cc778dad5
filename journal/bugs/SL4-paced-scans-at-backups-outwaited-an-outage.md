# SL4. Paced scans at backups outwaited an outage

Area: scans. Kind: bug. State: fixed.

**Found by** a model acting as tester, before any release had it. **Fixed.**

**How it showed.** All write nodes were frozen for 45 s. A user with a scan rate who read from backups got no reply until the thaw, where the deadline promises an error.

**Cause.** The fix of [PL2](PL2-pipelined-paced-scans-were-refused-in-a-resize.md) counts nothing of a stay that ends in "moved". But a backup says that too, once it has waited in vain for an owner's word.

**Fix.** Only an owner's "moved" is a move. A backup's counts as a fault, and is excused only up to the last scan that was served. In the tester's case the errors for `backups-only` came after 11 to 21 s.

**Test.** `PacedScans.AtBackupsTheyDoNotOutwaitFrozenOwners` had no reply in a minute without the fix.
