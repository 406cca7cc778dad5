# R60. A refused removal was carried out after etcd went back

Area: control. Kind: bug. State: fixed.

Found by a model reading the project's records.

**How it showed.** etcd returned to a time when a backup was draining. The other backup had been removed since, so the only one left gave up all its shards.

**Cause.** `CheckRemoval` guarded only the start of a drain, and the stored flag was believed for ever.

**Fix.** The flag counts only while the check passes: see [H13](H13-draining-holders-left-too-early.md).

**Test.** `Drain.ABackupTakesItsWorkBackWhenItsSuccessorDies` covers the rule. The simulator had met this bug, and its read-back had then been excused from reading
from a backup that status lists as draining (R70). That excuse is gone.

**Cost.** Status is degraded until another node is added, or the drain is called off. Since 0.5.0 an old etcd [revives no order](OP8-R60-O5-one-rule-for-drain-orders.md).
