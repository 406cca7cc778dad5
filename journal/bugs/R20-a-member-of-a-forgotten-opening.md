# R20. A node that had joined a forgotten opening kept its records for good

Area: log. Kind: bug. State: fixed.

**Found by** a model running the simulator on the speed work after 0.2.0. Its test and fix come from that work, since 0.2.0 has the bug too.

**How it showed.** A removal never ended.

**Cause.** The node had joined an epoch that opened but never became active, and that etcd then forgot for an earlier one. As a member it did not offer its records, and nothing told the earlier
epoch's owner to make way for a later one.

**Fix.** `ShardLog::stranded`: such a node asks the owner like a former member, and the owner then calls for a new epoch.

**Test.** `Rollback.AMemberOfAForgottenOpeningEndsAnEarlierEpoch`.

**Cost.** One epoch change in that case.
