# TB1: A repeated import misses its checkpoint

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), in the fix of [KB2](KB2-a-killed-import-is-run-again.md).

**How it shows.** An unfinished import was run again, and undid 100 of 100 later writes with exit code 0: after its bad row was mended, at another address of the cluster, or after a second kill.

**Cause.** A changed file passed for a new one. The checkpoint's name had the address as typed. And the advice after a second kill could equal the first command.

**Fix.** A changed file is refused too, and the refusal says that it has changed. Comparing only the lines before the checkpoint would miss a mending of all rows at once. The name has the cluster's id. The advice to send rows again gains a digit each time.

**What it costs.** One `INFO`. A job that puts a new file at the path of an unfinished import must remove the checkpoint. Clusters that do not tell their id (a user without `+info`, or a gateway of 0.5.0) count as one, and as another than the same cluster with its id.

**Test.** `test_an_unfinished_import_is_found_after_a_mending_and_at_any_address_of_its_cluster` and `test_no_earlier_command_passes_for_the_choice_to_send_doubtful_rows_again`.
