# ZU2. The upgrade's steps left the follower out

Area: archive. Kind: bug. State: fixed.

**Found by** a model that followed the runbook. **Fixed,** in the runbook and the changelog.

**How it showed.** Both sites were at version 4, and `restore --follow` still ran 0.4.0. `demote` succeeded and `promote` was refused, so both sites took no writes until the follower was restarted, in 2 of 2 runs. Nothing was lost, and the refusal names the remedy.

**Cause.** The steps named controllers, nodes and gateways.

**Fix.** They name the follower too. No program changed, so there is no test. With the follower restarted, 3 of 3 switches passed.
