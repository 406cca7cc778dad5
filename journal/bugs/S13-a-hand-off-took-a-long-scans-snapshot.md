# S13. A hand-off took a long scan's snapshot away

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing the change that reads ranges in steps ([S4](S4-one-big-scan-gets-a-node-failed-over.md)), which caused it. No release has it.

**How it showed.** With a trickle of writes outside the range and `hand_off_after=2s`, 17 of 24 scans of 2.4 million keys failed on a
healthy cluster. They got `-CLUSTERDOWN ... the deep levels have moved past this read`, or `-OVERLOADED` with words about deleted keys,
though none was ever deleted. With holders 8 ms away, 9 of 10 scans of one tag failed. No rows were wrong.

**Cause.** Each step asks a holder anew for a tree no later than the scan's position. A holder dropped a replaced tree after 2 s, or after
200 ms unread, which was enough while a range was one request. A scan now runs for up to 6 s, and a piece can wait long for its turn.
The error was then misnamed twice: a top called every stale read unavailable, and a second attempt's steps overwrote what had ended the first.

**Fix.**

- A tree that a step has read is kept, once replaced, for as long as a scan may take. A scan that needs it began before it was replaced,
  so that is enough, and no lease has to be renewed or released.
- Only the holders that were asked keep it. So when a step is hedged to one that has moved on, it waits for the others.
- A scan that loses its snapshot all the same and has no time left gets `-OVERLOADED`, and the message says so.

**Tests.** `Reads.ATreeThatAScanHasReadStaysForAsLongAsAScanMayTake`, `Reads.AScanWaitsForTheHolderThatKeptItsTree` and
`ScanSteps.AScanThatLostItsSnapshotAndRanOutOfTimeSaysSo`. The new error of a one-tag scan has no test of its own. On real processes,
all 16 scans of the first case and all 5 of the second were then served. On a heavily loaded machine the first case comes close to its 6 s
even without writes, and a few scans ran out of time. In one earlier run, before the fix was complete, one scan of 12 lost its snapshot; why was not established.

**Cost.** A holder can't tell a short scan from a long one, so any scan keeps the tree's files, merged inputs included, for 6 s after the
next hand-off at the default timeout. The disk space was not measured. No format changes.

**What is left.** A scan still loses its snapshot if the only holder that it asked fails or runs 0.2.0, if it first asks for a shard's deep
levels well after a hand-off, or after more than 32 hand-offs of one shard. Steps still go one round trip at a time, so with holders 5 ms
away a scan of a million keys took 4.0 s, against 0.6 s in 0.2.0.

**Considered and dropped.** Keeping a tree only when an answer stops short would spare the short scans. But a deep page that ends its range is
read again in each step while the top has rows before it, so such a scan would be left without its tree.

## The holder that fails

Once one holder has answered a step from a tree, the reader asks each other whole holder for an empty step, which makes it keep its tree too. That happens once for each tree, and needs no new message.
So a scan goes on if its holder fails, and all holders pay the cost above. `Reads.AScanKeepsItsTreeThoughTheHolderThatItReadFails` shows it. In the other cases above, the scan starts again.
