# R67. Seeds waited longer after a lost disk than status asked for

Area: testing. Kind: bug. State: fixed in part.

**Found by** a model reading the project's records.

**How it showed.** No seed had found D1 or D2. The simulated operator waited 3 s after the node's return, and for `healthy` with every node up. A comment said why: health alone proved nothing.

**Cause.** The harness worked around the bug instead of testing the promise.

**Fix.** The next loss is now allowed as soon as status is healthy and not degraded. With the fault `hasty`, the operator polls status every 50 ms, and destroys a disk at that very moment, or a whole zone
as soon as `zone_exposed` is 0, healthy or not. `AuditStatus` also compares `single_copy` and `single_zone` with the files on the simulated disks, at the end of a seed and in scripts. The log on disk is not audited; the checker covers it.

This found a new bug at once. 1,000 ordinary seeds passed, but 66 of 400 failed with `--faults hasty,kill,restart,rezone,add,remove,replace,zone-down,etcd-old,thin-link --seconds 20`. A leader that had just found etcd
empty had no shards yet, so it counted none as exposed, and the operator destroyed a zone. It now counts them all. The first 200 of those seeds then passed.

**Test.** The seeds, and `LogInOneZone.ALeaderThatFoundEtcdEmptyCallsNoShardSafe`.

**A loss after damage.** The fault `rot` flips bits in one holder's deep files. The operator verifies every holder, as `tercet verify` does, and destroys a disk as soon as that has passed and status allows. In 100 seeds
of 20 s that had only a few other faults, 108 verifications passed and 83 disks or zones were destroyed. Nothing was lost, there or in 1,500 ordinary seeds.

**Cost.** 3 simulated seconds for each seed.

**A loss after damage to a log.** `ScrubbedLog.*` damages a record on either of two members, lets one `scrub_every` pass, and replaces the other's disk and then this one. Both cases fail if the wait is left out, though status is healthy.

**What is left.** In seeds, damage to a log is still the last loss of its run, as no command verifies a log. Only `salvage_sweep_test.cc` loses more than the copies cover.
