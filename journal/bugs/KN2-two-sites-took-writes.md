# KN2: Two sites took writes after an unplanned promotion

**Found by** a model acting as tester, on real processes.

## How it showed

The first site lost its power, the standby was promoted, and the power returned. Both sites were healthy, and granted 124 to 162 of the same locks in 30 s.

## Cause

Nothing told the source.

## Fix

On `promote --take-over` the follower leaves a fence in the place. Backups list the place each second, and write nodes ask them twice a second. An owner that hears of a fence refuses writes at once and logs a demotion. It keeps its data, and status names a trouble.

The standby opens when it has that demotion, so a take-over from a live source loses nothing. Or it opens when the fence is ten seconds old and the source's log has stood still for as long. A write node that starts, or wakes from a pause, holds writes until a backup has looked, has failed to look, or has not answered for ten seconds.

**The limit.** Take two runs in which the source reaches neither the place nor the standby. In one the place is only down, and in the other the standby has taken over. The source gets the same messages in both, so it acts alike. It has promised to take writes in the first, so it takes them in the second. Only a lease from the place would stop it, and then each outage of the place would stop the service. A source whose archive is off, or whose backups are all down, is in the same position.

## Other ways, and wrong guesses

An earlier attempt wrote the fence after every promotion. That left both sites open for two seconds, and let a drill close the live source. Now `--drill` never writes to the place, and the request of a `promote` that was interrupted lapses in four seconds.

Word through the controllers would have been less code, but owners serve for 15 minutes without them.

## Cost

A take-over from a dead source takes ten seconds longer. Each backup makes one more request a second. With the archive on, a write node's first writes wait for a backup, for at most ten seconds.

## Tests

`Promotion.ATakeOver*`, `Promotion.ASourceThat*`, `Promotion.AFollowerFences*`. `test_a_source_stops_after_a_take_over_though_it_cannot_read_the_place` shows the limit.
