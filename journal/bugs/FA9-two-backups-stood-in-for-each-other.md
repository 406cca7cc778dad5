# FA9: Two backups stood in for each other, and `demote` waited

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes, in the fixes of TO3 and BK2.

## How it showed

With 1,024 shards, 30 ms for each request to S3 and one restarted backup, `demote` had not returned after 60 s. In a trace, the count of archived demotions went 320, 671, 512 and 1,024.

## Cause

A backup counted as cut off when it took over two seconds to find where its shards stand. With many shards that is always so. The other backup then stood in, took as long, and counted as cut off in its turn. After each change the new shipper reported no demotion until its own audit had ended, and the leader believed the last report.

## Fix

A slow search does not count against a backup that writes log objects meanwhile. The leader keeps a demotion that was reported for the same chain.

## Wrong guesses

We first suspected an audit that starts again and again. It did, but only since the shards kept changing hands.

## Cost

If only the search hangs, the next backup stands in after a request's timeout, and not after two seconds.

## Tests

`test_a_demotion_stays_archived_while_slow_backups_stand_in`, in which the count fell before the fix. It does not tell the fix's two parts apart, and the turns of the backups come from reading the code. A first test in the simulator passed without the fix, since the simulator delays each job and not each request. On a busy machine the tester's case took 54 s before and 24 s after, in one run each, and the count no longer fell.
