# HS1. A hot shard can make its owner pass for slow

Area: control. Kind: bug. State: fixed.

**Found by** shifting the seed of `NearTheLimit.TheOwnerOfAHotShardIsNotRelieved`. It has been seen only in the simulator, on
write nodes that are forty times slower than real ones.

**How it shows.** One shard gets more writes than its owner can take. The owner is named `slow-cpu`, with a loop that is 230 to
470 ms late, and loses its shards. The hot shard then overloads its heir.

**Cause.** Load is measured by what a node has served in its last report. A swamped loop serves next to nothing in some
reports, and stays late for seconds after the hot shard has left it. One such report ended the excuse. We had blamed the
limit of 150 ms on stalls, by reading, but traces showed no idle stall at all.

**A second form.** The next owner of a shard said that a backup trailed, while a swamped node was late. The backup was
probably waiting for that node's log.

**Fix.** Load beyond a fair one adds up, and excuses a full loop until it has been worked off, for 20 s at most. So does a gain of shards while
some shard is hot, since its heir replays a long log before it serves anything. And while any write node is late, a member that has yet to copy a shard's log is not said to trail. See [the figures](../headroom.md#three-tests-that-rested-on-their-seeds).

**Test.** `NearTheLimit.NoOwnerIsRelievedOfAShardThatIsFarTooHotForAny` and `TheOwnerOfAHotShardIsNotRelieved`.
