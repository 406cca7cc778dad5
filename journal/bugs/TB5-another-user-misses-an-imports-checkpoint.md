# TB5: Another user's import misses the checkpoint

Area: tools. Kind: bug. State: open.

**Found by** a tester (a model), who tried to break the fix of [TB1](TB1-a-repeated-import-misses-its-checkpoint.md).

**How it shows.** An import stops at a bad row, and clients write. A user without `+info` then imports the mended file. That undid 100 of 100 later writes, with exit code 0.

**Cause.** The checkpoint is named by the cluster's id, and by zero if the user may not ask for that.

**A fix, not yet tried.** Keep the id inside the checkpoint, and let an unknown id match every id.

**Test.** `test_an_import_that_another_user_repeats_undoes_no_write` in `tests/known/test_tools.py`.
