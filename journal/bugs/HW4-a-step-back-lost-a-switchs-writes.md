# HW4: A small step back of the clocks lost a switch's writes

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

The source's clocks were set back by 4 s just before `demote`. Both commands succeeded, and the new site lacked 119 to 277 of under 500 writes.

## Cause

`demote` waited for the present time plus two seconds, which the archive had passed already. No new second had begun, so the follower held the last writes back, and still reported that it had reached the end.

## Fix

`demote` now waits until a readable second has each shard's demotion record, which status shows as a sum of the shards' rounds. The follower's proof of [RV3](RV3-a-switch-had-no-proof.md) counts only while it holds no write back.

## Other ways, and wrong guesses

A count of demoted shards would not tell this demotion from an earlier one that was called off. Rounds only rise.

## Cost

`demote` waits until the clocks begin a new second. Until `tercet upgrade`, it still goes by the time, and the proof in `promote` refuses.

## Tests

`Promotion.AStepBackOfTheClocksJustBeforeASwitchLosesNoWrite`.
