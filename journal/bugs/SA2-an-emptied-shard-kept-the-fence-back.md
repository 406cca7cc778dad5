# SA2: A shard that a salvage had emptied kept a late fence back

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** A standby took over with `--now` while no follower ran. Before or after that, a salvage emptied some of its shards. The next follower failed and left no fence, so both sites took writes.

**Cause.** The follower first checked whether the cluster could be filled, though it had only the fence to write.

**Fix.** If some shard took over from this place, and none still loads or is a standby's, it goes straight to the fence.

**What is left.** A cluster that has lost all its shards no longer knows whose standby it was, as in [JO4](JO4-a-salvage-opened-a-closed-site.md).

**Tests.** `SalvageAndATakeOverWithNoFollower.*`, which fail in a build without that step.
