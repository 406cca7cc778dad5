# TB5: Another user's import misses the checkpoint

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), who tried to break the fix of [TB1](TB1-a-repeated-import-misses-its-checkpoint.md).

**How it shows.** An import stops at a bad row, and clients write. A user without `+info` then imports the mended file. That undid 100 of 100 later writes, with exit code 0.

**Cause.** The checkpoint is named by the cluster's id, and by zero if the user may not ask for that.

**Fix.** One rule: an import is held back by every checkpoint of its source whose target may overlap its own. An unknown id overlaps every cluster, and the refusal then says that the checkpoint may be another cluster's.

The plan was to keep the id inside one file. But one file may be loaded into two clusters, at once or in turn, and each needs its own checkpoint. So the id stays in the name, after the source's hash, and an import lists the folder.

**The same mistake elsewhere.** The name also had the `--slots`, so a repeat with wider slots missed it. And a checkpoint that another account had made could not be opened, so a new one was begun among the temporary files. Both are now refused, and every folder that may have one is searched before one is made.

**What it costs.** One listing of the input's folder, and of the temporary ones. A user without `+info` is held back by an unfinished import of the same file into any cluster.

**Tests.** `test_an_unfinished_import_is_found_though_a_user_may_not_ask_for_the_clusters_id` and `test_an_unfinished_import_holds_back_only_those_whose_slots_overlap`. The other account has no test.
