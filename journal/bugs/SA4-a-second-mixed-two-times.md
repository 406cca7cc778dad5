# SA4: A second mixes shards from before and after the clocks were set back

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed** in 0.6.0.

**How it shows.** An archive was ten seconds old when half the shards went down. The clocks were then set back 40 s. An export and a restore succeeded with the old state of those shards, and the others' state of 40 s later.

**Cause.** [AR1](AR1-a-leap-of-the-clock-gave-a-later-state.md)'s rule takes a chain that began within the revoked seconds for one from after the step.

**What was tried.** A chain counted as from after the step only if its shard was known to have fallen from within those seconds, or once it had gone on past them. That fixed this case, but caused [ZA1](ZA1-a-new-chain-passed-for-old.md), which was worse, and was undone. It is in [a patch](../patches/chains-old-unless-they-fell.patch).

**Fix.** A base has to say which step of the clocks it follows, and its seconds can't. So each second has an [era](../archive-eras.md).

**Tests.** `ArchiveEras.KeepTheOldSeconds*`, `.MixNoSecondAfterTwoStepsThatOverlap` and `ArchiveSeeds.NoSecondMixesTwoTimes*`. The earlier expected failure would have accepted an archive with no second at all. These demand every old one.
