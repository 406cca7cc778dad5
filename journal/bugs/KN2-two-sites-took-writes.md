# KN2: Two sites took writes after an unplanned promotion

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

## How it showed

The first site lost its power, the standby was promoted, and the power returned. Both sites were healthy, and granted 124 to 162 of the same locks in 30 s.

## Cause

Nothing told the source.

## The first fix

On `promote --take-over` the follower leaves a fence in the place. Backups list the place each second, and write nodes ask them twice a second. An owner that hears of a fence refuses writes at once and logs a demotion. It keeps its data, and status names a trouble.

The standby opens when it has that demotion, so a take-over from a live source loses nothing. Or it opens when the fence is ten seconds old and the source's log has stood still for as long. A write node that starts, or wakes from a pause, holds writes until a backup has looked, has failed to look, or has not answered for ten seconds.

## The limit, and its proof

No system has all three of these:

1. The source takes writes while the place is down, for however long.
2. A take-over from a dead source ends.
3. The two sites never both take writes.

In run A, the place and all else outside the source's site fail at time T, so by 1 the source takes its own clients' writes for ever. In run B, the source's site dies at T, so by 2 the standby opens at some time U. In run C, every path out of the source's site is cut at T, and the operator acts as in B. The source gets the same messages as in A, and the standby the same as in B. So both take writes after U.
This holds with perfect clocks, and whatever else the sites share. It needs only that an operator may take a site that is cut off for dead. One who switches that site off first is not in run C.

Tercet's sites share only the place, and only backups read it, while the archive is on. So it behaves as in run C in three cases that the proof does not cover: only the path to the place is cut, all backups are down, or the archive is off. A link between the sites would cover these, as would write nodes that read the last place for the latter two. Either is a new path with new credentials, and neither was built.

Each way out drops 1 or 2.

| Way | What it drops |
|---|---|
| A source that knows of a standby holds a lease, which it renews by reading the place | 1. An outage of S3 or of the backups would stop all writes, so adding a standby would make the service less available. |
| The lease can also be renewed by the standby directly | 1, when both are away. That is run A whenever the site's uplink fails, or the place lies at the second site. The sites would also need a path and a secret in common. |
| Only a source that starts must reach the place | 1, for a restart in an outage. And it does nothing for run C. |
| The standby opens only when the source has confirmed | 2, which is what a standby is for. A plain `promote` works in this way. |

Release 0.5.0 chose 1 and 2, and opened the standby after ten seconds of silence. Since 0.6.0 point 3 always holds, and the operator chooses: [a lease](../take-over.md) drops 1, and without one a take-over from a silent source needs the word that it is switched off.
The first version of the lease still [acknowledged a stalled write](../take-over.md#a-try-by-another) after the standby had opened.

## Other ways, and wrong guesses

An earlier attempt wrote the fence after every promotion. That left both sites open for two seconds, and let a drill close the live source. Now `--drill` never writes to the place, and the request of a `promote` that was interrupted lapses in four seconds.

Word through the controllers would have been less code, but owners serve for 15 minutes without them.

## Cost

A take-over from a dead source takes ten seconds longer. Each backup makes one more request a second. With the archive on, a write node's first writes wait for a backup, for at most ten seconds.

## Tests

`Promotion.ATakeOver*`, `Promotion.ASourceThat*`, `Promotion.AFollowerFences*`. `TakeOver.*` and `test_a_source_that_is_cut_off_is_taken_over_only_once_its_lease_has_ended` hold the second fix.
