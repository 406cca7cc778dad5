# D5. Replacing a disk by the runbook could give up the only sound copy

Area: control. Kind: bug. State: fixed.

**Found by** a model testing for lost data.

**How it showed.** A byte of each of the only backup's deep files had rotted. Status said `Healthy`, so the merge node's disk was replaced, and all 400 keys were refused.

**Cause.** Damage can wait a day for the scrub, and no command could start a check.

**Fix.** `tercet verify --without NAME` has every other holder run [the audit](Y4-remove-deleted-the-only-sound-copy.md) of all its shards, while the old disk can still serve the repairs. It exits with 0 only when all of them say in one pass
that they have read everything and lack nothing. It fails after 10 s of a holder that is silent, or that can't get a file. The runbook's replacement begins with it.

The command asks the holders directly, and takes only their list from the controller. So it needs no state in etcd, and a change of leader does not disturb it. A holder that restarts does not know the request's id, and starts again.
A holder counts the shards that the map gives it and not those that it has heard of, so one that has just started can't report that nothing is left.

**Test.** `Scrubbing.AnOperatorsCheckEndsOnlyWithASoundCopy`; `test_verify_repairs_the_other_copies_before_a_disk_is_replaced` for the command.

**Cost.** A replacement begins with a read of every other holder's files, at `copy_bytes_per_second`. The command must be able to reach the nodes' ports.

**Not chosen.** `tercet remove` before the replacement: it refuses for the only merge node or the only backup, which is where the risk is greatest.

**What was left,** and is fixed in 0.4.0. The command did not read the logs, and asked no write node. [It now does](../verify.md).

**The same loss was seen before (R66).** The independent check of 0.2.0 damaged a merge node's files, left `scrub_every` at a day, and wiped the only backup. That run was [put down to the check](../check-of-0.2.0.md#runs), whose layout was changed to scrub every 10 s.
It was this bug, as far as the wipe stands for a planned replacement. That check is not part of the project, so there was nothing to restore. The tests above leave `scrub_every` at its default.
