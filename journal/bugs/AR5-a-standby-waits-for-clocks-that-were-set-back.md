# AR5: A standby waited for clocks that were set back

Area: archive. Kind: bug. State: fixed.

**Found by** the model that built standbys, which listed it as a limit.

## How it showed

The source's clocks were set back by an hour, and that was confirmed. The standby took no write for an hour.

## Cause

A standby's logged time of day is its position in the source's log, and it could not fall.

## Fix

A chain states the second from which the clocks last fell. If the standby stands at or before that, and no later chain has got as far, the archive's latest second is later than the standby whatever its name. The follower then loads the shard again, and the shard's time falls as that begins, while it serves nobody.

The manifest names the record at which it fell, and each top forgets the times that it learnt up to there. A promotion that goes back to the old runs also goes back to their time.

## Other ways, and wrong guesses

We first planned to keep the position apart, and leave the logged time alone. But a key with ten minutes to live would then count as expired on the standby, and a planned switch would lose it. If the time fell only at the end of the load, merges would drop the same keys meanwhile.

An archive that merely ends before the standby proves nothing, since it may be an old copy.

## Cost

The standby loads every shard again, and needs version 4 for it. It still waits if release 0.4.0 began the chain after the step, since that states no fall. Two steps in a row were [HL2](HL2-a-standby-stalled-after-two-steps-back.md).

## Tests

`ClocksSetBack.AndConfirmed*`.
