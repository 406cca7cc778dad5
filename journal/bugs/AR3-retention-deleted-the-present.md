# AR3. Retention deleted the present after the clocks were set back

Area: archive. Kind: bug. State: fixed.

**Found by** a model that read the archive's code before its release, and then shown in the simulator.

Retention read no clock, but it went by the order of names, and those held times. When the clocks were set back by more than the archive's age, the newest objects passed for the oldest.

| What it deleted | How it showed | Fix |
|---|---|---|
| The first log objects of each new chain, before that had a base | `export --from` named a missing object until the next base, in 8 of 12 seeds | A sweep also keeps the last `--keep-for` of the log by its own clock |
| Each new base of an idle shard, whose manifest's version had not changed | The present could not be read | A base's name has a log position before its time |

`snapshot delete` does not know the cluster's time, and the operator's clock need not agree with it. So it reads the head of each log object that it would delete, and keeps one with records of a chain that has no base, unless a base of that shard covers them.

**Tests.** `Archive.RetentionSparesThePresent*`, `Archive.AStartWithEveryClockHoursBehind*` and `Archive.DeletingSnapshotsJustAfter*`.
