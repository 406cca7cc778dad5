# XO5: While etcd was rebuilt, commands said that the archive was off

Area: archive. Kind: bug. State: fixed.

**Found by** a model that read the code, and then reproduced. **Fixed.**

**How it showed.** Etcd was emptied while `demote` waited for the archive, and the command failed with "the archive is off". Worse, `archive stop` succeeded with those words, though the nodes still had the order to archive.

**Cause.** A new leader learns the order from the nodes' reports, and until then took "not heard of" for "off".

**Fix.** `archive stop` waits until a node of the cluster has reported. `demote` and `promote` believe a status with no archive only once it shows a shard that serves.

**Cost.** With no cluster, `archive stop` waits and says so. With the archive off and no shard serving, `demote` names the latter.

**Test.** `test_while_etcd_is_rebuilt_no_command_says_that_the_archive_is_off`. With the program of bcb0746b it fails for both commands.
