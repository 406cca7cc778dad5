# UO11. `tercet upgrade` passed over an old controller

Area: control. Kind: bug. State: fixed.

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A spare controller of 0.4.0 was in the command's `--control`, and in no node's. The upgrade succeeded, and when the leader died, none could lead.

**Cause.** The leader learns of other controllers only from the nodes' flags.

**Fix.** The command first asks each controller of its own list which versions it speaks, and refuses if they differ. Passing the list to the leader would not do, since an operator's addresses may lead nowhere from there.

**Limits.** Nobody can ask a controller that is down, or that neither a node nor the command names.

**Test.** `test_upgrade_names_an_old_controller_that_only_the_command_lists`.
