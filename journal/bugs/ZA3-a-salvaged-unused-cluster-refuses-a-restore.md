# ZA3: An unused cluster refused a restore after a salvage that lost nothing

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** All nodes but one of a new cluster restarted, and a plain `salvage` freed its shards. `restore`, also with `--follow`, then said that a salvage had emptied shard 0.

**Cause.** The second fix of [XO3](XO3-a-restore-refilled-a-lost-shard.md) refuses a salvaged shard with no origin, even if no other shard is open. A shard counts as salvaged unless its `Descent` includes the version in which its restore began. An unused shard has no such version, so any salvage counts.

**Fix.** A salvage notes in the manifest whether it and all before it accepted no loss. A program that does not know the field drops it, which only brings the refusal back, so it needs no version. After a salvage by an earlier release, give `--accept-loss`.

**Test.** `SalvageThatLosesNothing.*`, which fails in a build whose owner ignores the note.
