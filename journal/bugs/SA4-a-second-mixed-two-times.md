# SA4: A second mixed shards from before and after the clocks were set back

**Found by** a model acting as tester, on real processes. **Fixed** for one step.

**How it showed.** An archive was ten seconds old when half the shards went down. The clocks were then set back 40 s. An export and a restore succeeded with the old state of those shards, and the others' state of 40 s later.

**Cause.** [AR1](AR1-a-leap-of-the-clock-gave-a-later-state.md)'s rule took a chain that began within the revoked seconds for one from after the step.

**Fix.** A chain counts as from after the step only if its shard is known to have fallen from within those seconds, or once it has gone on past them.

**Cost.** Such an archive has no second until the shards are back. A shard that was down for longer than the step offers no new second until the clocks have made that up.

**What is left.** By the code, two steps back whose seconds overlap count as one, so a shard that followed the first and was down for the second passes for new.

**Test.** `LaggingSourceWithFastClocks.OffersNoSecond*`, which fails with the old rule.
