# NC3. A backup that the leader reached passed for switched off

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** Both write nodes lost their disks. The log's third member, a backup, was cut off from all but the controller. `salvage --accept-loss --switched-off` went on at once, and lost 200 of 200 keys.

**Cause.** The leader checks the operator's word by calling the nodes that are down, but it called only write nodes.

**Fix.** It calls backups too, and the command names the one that still runs.

**Cost.** Such a backup holds up the salvage even if it is no member of a stuck shard.

**Test.** `LeaseOnKnownBoots.ABackupThatOnlyTheLeaderReachesIsNotTakenForSwitchedOff`. On real processes the command now waits.

**Seen to fail** at a999a71e in a build in which only write nodes are sought.
