# TF1: The feed could miss changes in silence

Area: archive. Kind: bug. State: fixed in part.

**Found by** reasoning about [the feed](../feed.md), and in the simulator.

**Two histories (fixed).** After a copy of the cluster had written to the repository, a reader got the copy's changes, missed the original's, and went on getting `resolved`. Now each second's sections are compared with all that were written within 3 s of it, and a contradiction is an error.
The copy's first changes can't be withheld, since nothing contradicts them until the original writes. If that never writes there again, the feed is a true one of the copy, and only the original's status tells.
Not chosen: the epochs in the id's digest. A reader would get a gap, read the original again, and go on with the copy.

**A demoted site (fixed).** Its feed went on giving `resolved` while the other site took the writes. Now a second that is wholly demoted has no entry, and a reader that has had all changes gets an error. If the switch is called off, the same id goes on with no gap.

**A late object across a step back (fixed).** A new chain recorded the old one's end without the object that was on its way, which after an outage may hold minutes. An export of those minutes, followed by the feed from that time, mixed the two times.
Now the backup adds that object when it lands, which is always before the new chain's first base. Another backup's object may land at any time. So while the archive has a chain of an earlier era, every plain time from that chain's start on begins with a gap.
That gap is often needless, but it costs one reading of the slots, and only those who begin at a time. Before `tercet upgrade`, another backup's late object falls under [ZA4](ZA4-steps-that-begin-no-era.md).

**What remains.** An id can't name thousands of chains, so it has a checksum of them. That had 18 bits, and has 28, since the cluster's mark moved into the time's unused milliseconds. It alone decides only for an id of other slots, and for a second that was repeated with no era.
Not chosen: ids of chains that count up. Their sum is exact between an older view and a newer one, but collides often between two processes that each know of another shard's new chain.

**Tests.** `FeedOfTwoHistories.*`, of whose eight cases three were silent misses before the fix and three gave the copy's changes and then stalled. `ChangeFeed.AReaderOfADemotedSite*`, `ChainWriter.CountsAnObject*` and `Timeline.ErasFollowTheLog*` also failed. `tests/known/test_archive.py` shows a collision.
