# TO12: A salvaged standby passed for whole

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

A standby lost its deep files and was salvaged. A planned switch then succeeded, and writes that the source and the archive had were missing.

## Cause

A shard's logged time says where the follower goes on, and the salvage kept that time while it gave up the data.

## Fix

A shard notes the manifest with which it began to load. If a salvage has cut that out of its descent, the follower loads the shard again, and `promote` waits. A restore that is under way begins the shard anew.

## Other ways, and wrong guesses

Loading again after every salvage would also hit those that lose nothing.

## Cost

A standby of 0.4.0 that was ever salvaged is loaded again once.

## Tests

`Promotion.AStandbyThatWasSalvagedWithALossIsLoadedAgainFirst`.
