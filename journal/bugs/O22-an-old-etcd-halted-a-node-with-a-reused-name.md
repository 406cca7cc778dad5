# O22. An old etcd halted a running node whose name had had another role

Area: control. Kind: bug. State: fixed.

Found by a model testing the operator's tools.

**How it showed.** merge-2 was removed, and a backup was started under that name. After etcd was restored, the backup exited with "the name merge-2 belongs to a merge node".

**Cause.** `Roster::Admit` trusted the record over a process that an earlier leader had admitted.

**Fix.** A process that has had a map replaces a record whose own process has not reported in this term, after the usual probe of the old address. It does not inherit that record's drain either,
which is the same mistake: a node that had been removed and started afresh was drained again without a word.

**Test.** `Removal.AnOldEtcdDoesNotHaltANodeWhoseNameHadAnotherRole`.

**Cost.** None. If the backup restarts too, it has no map and is refused, with the advice to remove the old record.
