# HW1, HW3, HW8, HW13. The archive trusted the time of day

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, with a wall clock of its own for each process. **Fixed.**

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| HW1 | After a weekend's stop, a second from before it lacked its 200 keys and had a later write. `snapshot verify` passed. | The time resumed from an hour-old value, owners named those seconds again, and the new chain took them. | Only `ClusterClock::Certain` names a second. It is zero until the time is agreed and the stop has been counted, which makes a hole. |
| HW3 | The same, with one slow clock in a bare majority. | Owners named seconds by the slowest clock while status said that the time was unknown. | The same. |
| HW8 | After clocks were set back, the latest snapshot was an older one. | Ids begin with the time of day. | A backup lists the snapshots before it cuts, and takes an id that sorts after them. |
| HW13 | After fast clocks were corrected, `snapshot create` and `demote` never ended. | The controller ignored every second before the time at which the archive had been started. | Backups name each chain's run, and the controller goes by that. |

While the cluster runs, seconds go by the steady time. So a step of the clocks moves nothing in the archive until it is confirmed.

For HW8, readers could have ordered snapshots by their log positions. But they would have to read every snapshot, and one damaged one would block the choice.
The list is made before the cut, and not at the write, so that a slow backup's old cut can't get the last id.

A confirmed step back still takes the seconds that lie in the future from their chain. The operator has then said that their names were wrong, and the true seconds need those names.

**Cost.** After a stop of over a day, no new second can be read until `confirm-time`. Each snapshot takes one more listing, and after a step back its id shows a later time than its own.

**Tests.** `Archive.ALongStopReplacesNoSecond*`, `OneSlowClockInABareMajority*`, `TheLatestSnapshotIsTheLast*` and `ThatWasStartedUnderFastClocks*`.
