# KB2: A second run of a killed import overwrites later writes

Area: tools. Kind: bug. State: fixed.

**Found by** a model that listed the known bugs of release 0.6.0. It is what [MA3](MA3-a-resumed-import-loads-rows-again.md) left.

**How it shows.** An import that is killed prints nothing. Run again, it loaded every row again, over what clients had written since.

**Cause.** Only its last message knew how far it had come.

**Fix.** SIGINT and SIGTERM now end it as a failure does, with exact advice. For a harder end, it saves a checkpoint before each 1,024 rows, in a hidden file beside the input. A second run loads nothing until it is told how to go on. [The decisions](../tools-and-later-orders.md) have the options. The checkpoint was at first easy to miss: see [TB1](TB1-a-repeated-import-misses-its-checkpoint.md).

**What it costs.** A script that retries a failed import must give the flags, or remove that file. After SIGKILL, the operator must choose for up to 17,408 rows. At first an import from a pipe or from Redis had no checkpoint.

**Test.** `test_a_second_run_of_a_killed_import_loads_no_row_again_unasked`.

## Pipes and Redis

Every import that fails after it may have changed a key now leaves a checkpoint. The question was how to name a pipe.

| A pipe's name | |
|---|---|
| One name for all pipes | Any failure would hold back every later pipe into that cluster, and parallel ones would exclude each other |
| A hash of its first megabyte | A mended row changes it, which is TB1 again. And a slow pipe would load nothing until it had sent so much |
| Its first key | Chosen. It is known before any row is sent, and survives a mending and a second export |

Redis is named by its address and database. Its `run_id` would change with a restart, which is a likely cause of the failure. A cursor of `SCAN` means nothing after a restart either, so its checkpoint has no position, and the operator must remove it. A finished import leaves none, so a second run still catches up.

An export that was cut short used to count as finished, since all its rows had been read. But that is how `export | import` fails when the exporter dies, and the advice was to run it again. It now leaves its checkpoint too.

**What no name can tell.** A repeat passes for a new import if it runs on another machine or with another `$TMPDIR`, if its first key is another, or if it names Redis by another address. The same has always held for a file that is renamed.

**Tests.** `test_an_unfinished_import_from_a_pipe_is_not_repeated_unasked`, and `test_an_unfinished_import_is_not_repeated_unasked` against Valkey. Five tests that repeat a failed import on purpose now remove its checkpoint first.
