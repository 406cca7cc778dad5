# SA3: A standby stopped following sound shards if the clocks were set back while another was down

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** Four of a source's 8 shards were down when its clocks were set back an hour and confirmed. The standby got none of the others' later writes, and a take-over with `--now` lost them.

**Cause.** The follower looked for a step back only at the latest second of all shards, and there was none after the step.

**Fix.** As after a hole ([RO2](RO2-a-shard-that-was-down-held-salvaged-ones-back.md)), it then looks at the latest second of the shard's own sources. The shard is loaded with that second or a later one, never with one from before the step.

**The rest.** If the archive was older than the step, the last seconds of the shards that were down counted as revoked, so the follower could not tell that it had reached their end, and a take-over waited. Since 0.6.0 a follower keeps to its own [era](../archive-eras.md), whatever later ones revoke. `ArchiveErasOfEqualSites.LetATakeOverEnd*` tests that.

**Tests.** `LaggingSourceWithFastClocks.HoldsNo*` and `.NorIfNo*`, which fail in a build whose follower does not look again.
