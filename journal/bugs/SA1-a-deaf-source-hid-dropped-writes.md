# SA1: A standby with fewer shards said that it had all that was archived

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** Half the shards of a source of release 0.4.0 were down, and the others archived writes. The take-over was refused since the source heeds no fence, with the words that the standby has all that was archived. The `--now` that it advised dropped those writes.

**Cause.** [RO3](RO3-a-smaller-standby-dropped-archived-writes.md)'s follower told of kept-back writes only for a source that heeds fences.

**Fix.** It tells for any source, and that refusal comes first. So the refusal no longer says that the source is fenced, and asks to keep it off before `--now`.

**Test.** `LaggingSourceOfASmallerStandby.KeepsAllThatWasArchived*`, whose source has overruled the fence. Its first form failed with the code of 7e721c43. Since 0.6.0 the standby keeps those writes.
