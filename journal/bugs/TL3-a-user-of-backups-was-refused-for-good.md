# TL3. A user of backups was refused for good

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** After one `-UNCERTAIN`, a `backups-only` user's reads of that slot got `-NOPERM`.

**Cause.** They were sent to the owner to settle the doubt, where that user may not read.

**Fix.** A probe settles it, and the read then goes to a backup.

**Cost.** None.

**Test.** `Keyrings.AUserOfBackupsAlone*`.
