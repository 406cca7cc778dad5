# UO9. The advice of `verify` took a node down

Area: storage. Kind: bug. State: fixed.

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A `--wal-dir` had lost its file `pair`. `verify` said to restart the node, which then refused to start.

**Cause.** One advice served for every lost file. A start writes the files in `node/` again, but not the two that pair the folders, since those guard against a wrong mount.

**Fix.** For those two, it says to drain the node while it still runs.

The same tester saw two hopeful words, once each. `verify --without` passed a node that had files in `set-aside/`, and now refuses as `remove` does.
A salvage said that "at most 0 B" were at stake and gave up 200 writes. That figure is from the owner's last report, and is no longer called a bound.

**Tests.** `test_verify_fails_when_a_file_that_pairs_the_two_folders_is_lost` and `test_remove_waits_for_a_node_that_can_not_list_what_it_has_set_aside`.
