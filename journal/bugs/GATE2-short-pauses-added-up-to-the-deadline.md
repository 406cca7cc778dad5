# GATE2: After one pause of 0.6 s, a long pipeline got `-CLUSTERDOWN` from every move

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

## How it showed

A connection with over 10 s of backlog met one stall of 0.6 s, and then a rolling restart. 52,000 of 120,000 commands were
refused.

## Cause

A trouble's start is dated back by what its request had waited before its dispatch, so that the deadline counts from
arrival. That date also fed the clock that measures such waits. So each move of a few milliseconds charged the earlier
wait again, and the clock soon ran as fast as real time.

## Fix

A trouble keeps the time at which it was really met, and only that feeds the clock.

## Test

`GatewayWaitsBriefly.AWaitIsCountedOnceThoughMovesFollowIt`.
