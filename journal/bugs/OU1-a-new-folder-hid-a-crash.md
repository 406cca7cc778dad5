# OU1. A gateway's container restarted with a new folder, and repeated writes ran twice

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. A gateway with no `--data` was killed in a pipeline, and started again with an empty `/tmp`. About 10,250 of 60,000 counters were raised twice, with no error.

**Cause.** An empty folder was taken for proof that no gateway had run before.

**Fix.** Nodes remember gateways, and one with a new folder asks them before its first write. [The design](../a-new-folder.md) has the options.

**Test.** `test_a_restart_that_forgets_everything_runs_no_repeat_and_no_half_transaction`, and `GatewayWithANewFolder.*`.

**Seen to fail** with release 0.5.0: the repeated `INCR` ran.

**Later,** another spelling of the address and a copied folder hid a crash too, and were fixed. [SC1](SC1-SC2-what-a-lost-folder-still-costs.md) is what remains.
