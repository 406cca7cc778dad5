# VF1. `verify` called a whole log behind while a change of epoch was unfinished

Area: storage. Kind: bug. State: fixed.

**Found by** CI, where `test_verify_leaves_out_a_machine_whose_nodes_share_a_dead_disk` failed once. On a busy machine it failed in 3 of 30 runs.

**How it showed.** One of two machines died. `tercet verify --without db1` ended with "write-2 is not verified, so keep every disk: it is behind, and some shards do not serve",
though write-2 had every record. It would have said so until a second machine came.

**Cause.** The controller hears of the machine's nodes one by one. Between two of them it proposed epochs with a member that was already dead. The survivor wrote their open records, and so
followed epochs that could never become active. It reported a position in the log only for the active epoch, and so reported none.

**Fix.** A member that follows an epoch in which it knows of no commit counts its log by that epoch's opening, which takes over all that has committed. It passes only if it has synced every record of that, undamaged,
back to the opening's checkpoint, and the holders must reach that checkpoint. The opening of a salvage counts for nothing.

The same rule now holds in an active epoch before its first commit. There the goal was the first record if no node knew of a commit, so by reading, a new member that lacked the older log could have passed.

**Cost.** In that state a node walks its index of the shard's log at each question of `verify`.

**Test.** `VerificationInAChangeOfEpoch.PassesAWholeLog` fails without the fix. `DoesNotPassADamagedLogThoughNobodyKnowsTheCommit` guards the other side. The test of real processes is unchanged, and passed 48 of 48 runs, four of which met this state.
