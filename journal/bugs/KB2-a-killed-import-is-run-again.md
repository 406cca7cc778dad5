# KB2: A second run of a killed import overwrites later writes

Area: tools. Kind: bug. State: fixed in part.

**Found by** a model that listed the known bugs of release 0.6.0. It is what [MA3](MA3-a-resumed-import-loads-rows-again.md) left.

**How it shows.** An import that is killed prints nothing. Run again, it loaded every row again, over what clients had written since.

**Cause.** Only its last message knew how far it had come.

**Fix.** SIGINT and SIGTERM now end it as a failure does, with exact advice. For a harder end, it saves a checkpoint before each 1,024 rows, in a hidden file beside the input. A second run loads nothing until it is told how to go on. [The decisions](../tools-and-later-orders.md) have the options. The checkpoint was at first easy to miss: see [TB1](TB1-a-repeated-import-misses-its-checkpoint.md).

**What it costs.** A script that retries a failed import must give the flags, or remove that file. After SIGKILL, the operator must choose for up to 17,408 rows. **An import from a pipe or from Redis has no checkpoint:** a pipe has no name, and a second run from Redis is how one catches up.

**Test.** `test_a_second_run_of_a_killed_import_loads_no_row_again_unasked`.
