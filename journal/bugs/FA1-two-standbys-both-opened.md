# FA1: Two standbys of one source both opened

Area: archive. Kind: bug. State: fixed in part.

**Found by** a model acting as tester, on real processes, in the fix of KN2.

## How it showed

After one `demote`, a plain `promote` succeeded at two standbys. `--take-over` also reported success with no fence, at a standby that never followed (FA2) and after a drill (FA3).

## Cause

The proof asked only whether the source had given way, and not to whom. The other two paths never met a follower, which alone writes fences.

## Fix

A demotion is no proof while the place has another standby's fence. Each standby looks again after it has written its own, so at most one opens. Both kinds of take-over are refused.

## Other ways, and wrong guesses

We first let a plain `promote` open a cluster that was restored with `--standby`. [FA2](FA2-FA4-promotions-with-no-proof-or-no-fence.md) says why that was wrong.

## Cost

One more listing for each proof. A take-over at a second standby needs `--now` while the source runs.

## Tests

`Promotion.APlainOneIsRefusedIfAnother*`, `Promotion.APlainOneIsRefusedWhile*`, `PromotionWithNoFollower.*`.
