# RO3: A take-over by a standby with fewer shards dropped archived writes

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** Four of a source's 8 shards were down, and the others archived their writes. A standby of one shard took over with success, and had none of those.

**Cause.** A shard of the standby has one time, so it stops with the slowest of its sources. The follower still said that it had reached the archive's end.

**The first fix** refused a take-over if the follower kept back a write three seconds or more past the shard's time. Writes nearer than that were still dropped, and so was the archived start of an unfinished second in every take-over.

**Fix.** The shard gets [the rest of the log](../take-over.md#the-rest-of-the-log) before it opens. The refusal stays only where the follower can't read that rest ([SA6](SA6-an-uneven-take-over-hung.md)).

**Tests.** `UnevenSource.*`, `InterruptedTakeOver.*`, `TakeOver.KeepsTheArchivedStart*` and `LaggingSourceOfASmallerStandby.*`.
