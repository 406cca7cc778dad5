# HS1. A hot shard can make its owner pass for slow

Area: control. Kind: bug. State: open.

**Found by** shifting the seed of `NearTheLimit.TheOwnerOfAHotShardIsNotRelieved`. It has been seen only in the simulator, on
write nodes that are forty times slower than real ones.

**How it shows.** One shard gets more writes than its owner can take. The owner is named `slow-cpu`, with a loop that is 230 to
470 ms late, and loses its shards. The hot shard then overloads its heir.

**Cause,** by reading. `JudgeRelief` excuses a burdened node only while its stalls are under 150 ms, since more requests are
meant to make no stall longer. But a turn is bounded in bytes and not in time, so on a slow enough processor they do. The
excuse of an overload needs two owners.

**What is left of a second form.** Such an owner says that its backups trail. It is [no longer believed](../trying-the-write-path.md)
while its loop is late, but is in the reports just after a stall, when its loop is prompt again.

**Tried.** Nothing. A stall could be excused by the processor time that the loop spent in it.

**Test.** `KnownNearTheLimit.AHotShardMakesItsOwnersTurnsLong` showed it with six of eight seeds, so it is run with up to twelve.
