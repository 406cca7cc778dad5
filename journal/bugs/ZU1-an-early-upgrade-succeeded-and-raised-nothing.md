# ZU1. The first `tercet upgrade` succeeded while nodes still ran 0.4.0

Area: control. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** With the leader on the new program and any node on 0.4.0, the command exited with 0 and said "The cluster is now at version 3", in 6 of 6 clusters. Only a second run was refused.

**Cause.** The command also fills in shared settings that a cluster lacks, and took that for a raise. Every cluster of 0.4.0 lacks `trust_disks`.

**Fix.** If the version can't rise, the check for programs that are behind comes first. It costs nothing.

**Test.** `test_the_first_upgrade_names_the_nodes_that_still_run_it` got exit code 0 without the fix.
