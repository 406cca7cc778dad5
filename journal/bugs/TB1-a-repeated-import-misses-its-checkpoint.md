# TB1: A repeated import misses its checkpoint

Area: tools. Kind: bug. State: open.

**Found by** a tester (a model) who tried the tools' fixes on real processes.

**How it shows.** An import stopped at a bad row, clients wrote, and the same command ran again on the mended file. It undid 100 of 100 later writes, with exit code 0. Another address for the same cluster does the same, as can a second kill.

**Cause.** `CheckGoesOn` lets any file with another fingerprint pass, and the checkpoint is named by the address as typed.

**A fix, not yet tried.** Refuse a changed file too, and name the cluster by its id.

**Test.** `test_an_import_that_is_repeated_after_mending_a_row_undoes_no_write` in `tests/known/test_tools.py`.
