# OP7. `tercet verify` passed what it had not checked

Area: storage. Kind: bug. State: fixed.

**Found by** two models acting as testers of the operator's tools. The second find is TO7.

**How it showed.** A write node of release 0.3.0 died during an upgrade. `verify --without` the other write node exited with 0, and replacing that disk lost 500 of 500 writes.
And a node with `--wal-dir` had lost one of the two files that pair its folders. `verify` passed, and the node could not start again.

**Cause.** Old write nodes can't read their logs on request, so they were left out, with a remark under a success. That also turned off the check that each shard has a log. The pairing files came later than the list of files that a node checks.

**Fix.** `verify` fails for any node that is down, and for any log that was not read. A node checks that both pairing files are there and agree.

The same mistake was in `ListSetAside`: a folder that could not be listed counted as empty, so `remove` and `purge` passed over it. It now returns the error, and neither ends.

**Tests.** `test_verify_fails_while_a_log_can_not_be_read_by_its_release` and `test_verify_fails_when_a_file_that_pairs_the_two_folders_is_lost`; `test_remove_waits_for_a_node_that_can_not_list_what_it_has_set_aside`.

**Cost.** No disk can be cleared for replacement until every node has left release 0.3.0.
