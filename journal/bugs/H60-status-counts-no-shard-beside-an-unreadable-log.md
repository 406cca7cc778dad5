# H60. Status says that no shard serves while all do, if they rest on a node that can't read its log

Area: control. Kind: bug. State: fixed.

**Found by** a model that tried to break the fixes of X31 and [X35](X35-a-log-whose-reads-all-failed.md), which brought it. No data was at stake.

**How it shows.** Reads of one write node's log fail or hang, and it is relieved. Then the only other node that could be a member dies, so it is used again. Every shard takes writes, and status says `0 of 4 shards serve`.

**Cause.** A node with a failing or hung disk has no vote in the count, though this one's syncs work.

**Fix.** A node now also reports whether the probe beside its log syncs, whatever else fails. For the count of serving shards, a member other than the owner then has its vote, unless the owner reports an overdue write.
Its log is still no copy, so such shards show as `single_copy`, and placement still avoids the node.

**Not chosen.** Counting by the commits that owners report. An idle shard commits nothing, so it would have been either never serving, or serving on old evidence.

**Cost.** One field in a report. A node of 0.4.0 leaves it out, and is counted as before.

**Test.** `ThreeHolders.AMemberThatCannotReadItsLogLetsShardsServeAndIsNoCopy`, which then lets the syncs hang too, and `test_hung_log.py` on real processes. The first fails when such a member has no vote. The second fails on release 0.4.0, where 0 of 8 shards count as serving.
