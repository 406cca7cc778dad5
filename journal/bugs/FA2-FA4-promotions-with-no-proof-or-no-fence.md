# FA2, FA4: Promotions with no proof, or with a fence that nobody read

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes, in the fixes of RV3 and KN2.

## How it showed

FA2: a standby was filled with `--standby`, and never followed. After 200 more writes, `demote` and a plain `promote` succeeded, and lost all 200.

FA4: a source had not had `tercet upgrade`. A take-over succeeded, the source returned, and both sites granted the same 200 locks. After a switch, a plain `promote` also opened that source again.

## Cause

The proof was asked only of shards that follow. And a source heeds fences only from version 4, which its standby had no way to learn.

## Fix

A standby that does not follow opens only with `--drill` or `--take-over --now`.

Each backup's receipt in the place says whether its cluster heeds fences. Unless one does, or the source was demoted, a take-over is refused. That comes after the follower has applied all that is archived, so `--now` then loses nothing more. Below version 4, a demoted cluster opens again only with `--take-over`.

## Other ways, and wrong guesses

We first took `--standby` for a look at the past, which replaces no source. But the command can't know what the operator means by it.

A model acting as tester found two faults in our first fix. The refused take-over had left its fence, so the source closed at its later upgrade (GK1). The follower now writes none for such a source. And `--take-over --now` said that the other site stops once a follower has ended (GK5). It now says to keep clients away, as does a repeated take-over.

Marks on bases also show version 4, but only up to an hour after the upgrade. New nodes could heed fences at version 3, but one old node would leave its shards open.

## Cost

Scripts that promote a cluster which was restored with `--standby` must add `--drill`. The `promote` of release 0.4.0 can still open a demoted source at version 3.

## Tests

`PromotionWithNoFollower.*`, `test_no_promotion_relies_on_a_fence_that_its_cluster_would_ignore`.
