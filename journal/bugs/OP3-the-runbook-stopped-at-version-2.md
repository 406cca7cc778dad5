# The runbook's upgrade from 0.1.0 stopped at version 2

Area: tools. Kind: bug. State: fixed.

**Found by** a model that tested 0.4.0. **Fixed.**

**How it showed.** After the runbook's steps the cluster was healthy, but gateways and `SET` with `EX` were refused.

**Cause.** Leaving 0.1.0 raises a cluster to the oldest version that the program speaks. The runbook said that `tercet upgrade` was needless, which was true while that was also the newest.

**Fix.** The command is a step of the section. Going straight to the newest version would shut out any node that is started on 0.2.0 to 0.4.0 a moment later.

**Cost.** None.

**Test.** `test_the_runbooks_steps_bring_the_first_release_to_the_newest_version` takes the commands from the section. It fails with the runbook as it was before the fix.
