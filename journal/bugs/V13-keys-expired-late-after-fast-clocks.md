# V13: Keys expired late once fast clocks were put right

Area: time. Kind: bug. State: fixed in part.

**Found by** a model that compared the promises of two releases. **Fixed for every key that is written under right clocks.** The rest follows from [a limit](HW7-HW2-HW12-V13-a-time-in-doubt-was-believed.md) that no program can lift.

## How it showed

The whole cluster started with its clocks two hours ahead, and a shard logged that time. The clocks were set right and confirmed. A lock with `EX 60` then lived for two hours, and a reading with `EX 86400` for 26. `TTL` showed neither.

`confirm-time` within two seconds of a step also reported success, and the doubt appeared afterwards.

## Cause

A span counted from the later of the cluster's time and the shard's logged time, so that no key would be dead on arrival. But only a deadline behind the logged time is dead. Any longer span needed no help.

The command asked only whether some node reported a doubt, and a node doubts a step only after two polls.

## Fix

A span counts from the cluster's time. If it ends at or before the logged time, the write is refused, as one with such an absolute deadline already was. A lead of up to 3 s, which right clocks can cause, is still added.

The controller reads every machine's clocks before it answers, and waits while most wall clocks are a step away from the time that their nodes go by.

## Other ways

| Way | Why it lost |
|---|---|
| Refuse each span that the lead would change by a thousandth, as in a doubt | Our first plan. Two hours would have stopped all readings that last under 83 days, though each can be exact. |
| Let the shard's time run on from the logged one | Spans are exact, but every older key and every absolute deadline then expires early, for good. |
| Let the logged time fall | Keys that were seen expired would return. A purge must first rewrite every copy, and the shard must close while each run and top forgets the old time. Short spans would be refused until then all the same. |

## What is left

A span that was set while the cluster believed the fast clocks ends late by their error. The confirmed step does not say which keys those are. Take a key that was written before the cluster last stopped, and two runs. In one the clocks were right then, and came back an hour ahead after a stop of a second. In the other they were an hour ahead all along, and the stop took an hour. Every disk, clock and message is the same. Once the clocks are set back, the key's deadline must stay in the first run, and move by an hour in the second.

Only keys from after the last start could be moved safely, if each entry said that its deadline came from a span, and when. We did not build that: it changes every entry's format, moves deadlines that `EXPIRETIME`, exports and the archive have already given out, and leaves the same assumption in place.

## Cost

Until the clocks reach the logged time, that shard refuses spans that end before it. No command shortens the wait. A tester found that this also holds in a cluster that is restored from a source with fast clocks, and that status does not show it (MT5).
That stays open. A trouble fails `/health`, and so would stop every rolling restart until the clocks have caught up, with nothing that an operator could mend. The refusal itself says why.

## Tests

`Deadline.ThatCountsFromNowIsExactOrRefused*`, `DoubtedTime.AConfirmationJustAfterAStep*`. `test_a_start_with_every_clock_ahead_expires_no_key_early` shows the limit.
