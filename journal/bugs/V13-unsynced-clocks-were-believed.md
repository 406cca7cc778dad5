# V13: Clocks that no daemon had synced expired keys early

Area: time. Kind: bug. State: fixed.

**Found by** a model that compared the promises of two releases. [An earlier page](V13-keys-expired-late-after-fast-clocks.md) has its other half.

## How it showed

After a power cut, most clocks started an hour ahead, and the time server stayed away. Five minutes later the cluster
believed them, and keys with half an hour to live were gone for good. With no time daemon that happened at once, for
any error under a day.

## Cause

The wait for a daemon ended by a timer, since the daemon might be gone for good. And a stop of under a day counted
whether or not anything vouched for the clocks that measured it.

## Fix

The timer is gone. A clock that a daemon used to keep has no vote until something vouches for it: the daemon, or a
settled time that it agrees with, which comes from synced clocks, from nodes that kept running or from
`tercet confirm-time`. Without that last way, rolling reboots beside a dead time server would leave no clock with a vote.

A stop of over five minutes counts only by a clock that the kernel calls synced. Otherwise the time is in doubt until a
daemon syncs it or an operator confirms it.

## What that left

Machines that have never had a daemon were still believed about a stop of under five minutes. So clocks that all started
up to five minutes ahead ended keys that much early. Two ways to close that were weighed, and at first neither was built:

| Way | Why not |
|---|---|
| Ask the operator after every stop of all nodes | Every power cut of virtual machines with no daemon would refuse expiries and stop the archive's seconds until somebody came, though their clocks are nearly always right. |
| Measure the stop by the boot clock, if the machine has not rebooted | It spares only stops in which no clock can have been reset, so the question above stays. |

## Cost

With no daemon, a cluster that was stopped for over five minutes needs `tercet confirm-time` before keys with deadlines
are served. It used to be a day. With a daemon that is gone, it needs that once.

## Tests

`TimeDaemon.ADaemonIsWaitedForHoweverLongThatTakes` replaces the test of the timer. `NoTimeDaemon.*` are new. Simulated
hosts now have a daemon unless a test takes it away. Without one, every test of a long stop met a time in doubt in place
of its own trigger, and some passed all the same.

## The second fix

It is both ways together, as one rule: **a stop counts only if something other than the wall clocks vouches for its
length.** That is a daemon, an operator, or the boot clock of any one machine that has not rebooted.

A node saves the time of day at which its machine booted, by the cluster's time, in `node/time-booted`. If the wall
clocks put the boot at the same time after a stop, within 2 s, then the boot clock has run through the stop and they
have not moved. That needs no id of the boot. The file changes only when the two have drifted by 250 ms.

Nothing less will do after a reboot of all. A stop of one second with clocks four minutes ahead, and a stop of four
minutes with right clocks, leave the same bytes everywhere, and a key with two minutes to live must be served in one
and not in the other. Keeping both as bounds would refuse every key near its deadline, for good.

**It costs** machines with no daemon a `tercet confirm-time` after every reboot of all of them, and no longer only after
five minutes. Until then, keys whose deadline may have passed are refused. **It gains** that a stop of only the
processes needs none, for up to a day. A folder that 0.6.0 wrote lacks the file, so its first start goes by the old
five minutes. Otherwise an upgrade by a full stop would ask for an operator.

**Tests.** `NoTimeDaemon.ClocksThatStartMinutesAhead*`, `AStepDuringAStopWithNoReboot*` and
`AStopNeedsNoOperatorIfOneMachineHasNotRebooted`. They replace `AShortStopNeedsNoOperator`, which pinned the old rule.
For the same reason, the second stop of `AnOperatorMayVouch*` is now one of the processes alone.

**Tried by another model,** on real processes, with a time namespace for each boot. No operator was needed after a
restart of the processes, a reboot with a daemon, or a reboot from 0.6.0 into this release. A reboot with no daemon
refused every `SET ... EX` until `confirm-time`, even after 4 s, and clocks four minutes ahead ended no key. A cluster
that goes back to 0.6.0, reboots and comes forward by a full stop has a stale file, and needs that once.
