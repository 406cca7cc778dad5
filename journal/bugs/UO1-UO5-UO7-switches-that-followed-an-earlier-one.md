# UO1, UO5, UO7: Switches that followed an earlier promotion

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes, in the fixes of RV3, KN2 and FA1.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| UO1 | After a drill or a plain restore, `demote` and `promote` both succeeded, and 200 of 200 writes were missing. | `promote` took any open former standby for its own earlier work. | A shard records that it opened on a proof. A plain `promote` is refused if one is open without that. |
| UO5 | After a take-over was undone, a new standby could never be switched to. | Any other standby's fence barred it, though the source had overruled that. | Each section has a digest of the fences that its shard has overruled. |
| UO7 | A switch was called off, its fence landed late, and the source closed. | A fence did not say which demotion it rested on. | The source's **term** rises whenever it opens again. A planned switch's fence names the term of its proof, and binds no later one. |

The second proof of a switch counts only in the term of its fence, so each side still writes before it reads.

## Other ways, and wrong guesses

Our first try named the source's latest term. The interrupted command's request had not lapsed yet, so the follower fenced the new term too.

A take-over's fence can't name a term: a standby that lags has not heard of the last one, and must stop the source all the same. The source can't delete a fence that it has overruled, since a late write brings it back.

While testing this we found that a standby could take over with a fence of its own that the source had overruled. Refusing that left a gap, [HL1](HL1-a-take-over-relied-on-an-overruled-fence.md).

## Cost

Two numbers in each section, once they are not zero. A plain `promote` after a take-over now fails, though the cluster is open.

## Tests

`Promotion.APlainOneIsRefusedWhile*`, `Promotion.AnotherStandbysFence*`, `Promotion.AStandbyWhoseOwnFence*`, `Promotion.TheLateFence*`.
