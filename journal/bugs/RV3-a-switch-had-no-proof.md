# RV3: `demote` and `promote` succeeded, and writes were lost

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

The source's archive had moved to a new place, and the follower was left on the old one. Both commands exited with 0, and the new site lacked 200 of 200 writes.

## Cause

`promote` waited until the follower found nothing new, which does not show that the source has stopped.

## Fix

The right to take writes travels through the log. The follower notes each source shard's last logged stage, and a plain `promote` opens a shard only if that is a demotion and no write is held back. Otherwise the operator must choose `--take-over` or `--drill`.

A demotion can be taken back, so it is a proof only while the source can't reopen unseen. The standby proves it, leaves a fence, and proves it again. The source logs a recall while it is still closed, waits until the archive has that, and then looks for a fence. Each writes before it reads, so at least one sees the other. If both do, the source gives way.

## Other ways, and wrong guesses

With the fence first, one proof would do, but a refused `promote` would have closed a live source. Asking for a fresh second from the source would refuse a switch whose source was switched off after `demote`.

## Cost

A switch takes one more round of the follower, about two seconds, and the follower must be able to write to the place. Calling a switch off needs a working archive, or `--take-over`.

## Tests

`Promotion.APlainOne*`, `Promotion.ASwitchThat*`, `test_a_promotion_needs_a_demotion_or_a_take_over_and_leaves_one_site_that_takes_writes`.
