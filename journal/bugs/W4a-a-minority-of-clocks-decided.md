# W4a. A minority of wrong clocks brought deleted keys back

Area: time. Kind: bug. State: fixed.

This file has the design for W4a, W4b, X4 and X5, which share one cause.

**Found by** a model testing for wrong answers.

**How it showed.** Ten keys were deleted with version 100. Two clocks of seven were 30 days ahead and started first, or 11 of 25 jumped, among
them the owner's neighbours. Writes of version 50 then brought back all ten.

**Cause.** `ClusterClock` took a majority of the machines that answered, and asked only 14. One number served both to set deadlines and to let them
pass, so an error in either direction could end one early. A stamp in the log then made the error permanent.

**Fix.** The clock is now two bounds. Deadlines pass by the earlier and are set by the later.

- The *shown* time moves only on a majority of all listed machines. An unheard machine counts as one that might show anything.
- The *steady* time follows it only after it has stood for the length of a deadline. A deadline from before a jump has then passed on the old
  line of time, and one from after it was set on the new. So no jump ends a deadline early, and no threshold says what a jump is.
- A starting node takes both from a running one, through three fields added to the reply of `clock.ask`.
- With no running node and no majority, the time is unknown, nothing passes by it, and new deadlines are left open.

**Tests.** `VersionsOnSevenMachines.TwoEarlyClocksThatStartFirstEndNoDeadline`, `VersionsOnFortyMachines.NineteenWrongClocksChangeNothing`.
The simulator's checker also lost the 1.2 s of slack that it allowed for forgetting early.

**Cost.** No version of the format: a bare number and a struct's first field have the same bytes, so nodes of 0.2.0 still vote. After a stop of the whole
cluster, a write node may wait a second for a silent machine. A large cluster asks fewer questions than before, but of strangers.

**Options that lost,** all on paper:

| Option | Why not |
|---|---|
| Cap how fast time may run against the boot clock | At any cap above 1, a lasting jump still ends deadlines early by that ratio, and a real correction of 30 days takes months. |
| The least majority time within a sliding window | A restart forgets the window, so peers must hand over a whole staircase of minima with their expiries. A short jump back that one node sees and another misses still sets an early deadline. |
| Never count the time of a stop | Safe, and needs no wall clock. But each restart and each move of a shard loses time, so a fleet in which something always restarts would never forget. |
| Ask every machine whenever the 14 disagree | A bad time server would start a million handshakes at once in a cluster of 1,000. |
| Delay deletions while the time is unknown | It would refuse deletions for as long as half of the machines are down. |

**What that left.** A start of the whole cluster with most clocks a month ahead can't be told from a stop of a month.

**The second fix.** The third option above won in the end, with stamps that come often enough to answer its objection: see [measured time](../measured-time.md).
`MeasuredTime.AStartWithEveryClockAYearAheadEndsNoDeadline` tests it.
