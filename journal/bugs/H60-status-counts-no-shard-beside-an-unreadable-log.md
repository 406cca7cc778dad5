# H60. Status says that no shard serves while all do, if they rest on a node that can't read its log

**Found by** a model that tried to break the fixes of X31 and [X35](X35-a-log-whose-reads-all-failed.md), which brought it. **Still open.** No data is at stake.

**How it shows.** Reads of one write node's log fail or hang, and it is relieved. Then the only other node that could be a member dies, so it is used again. Every shard takes writes, and status says `0 of 4 shards serve`.

**Cause.** A node with a failing or hung disk has no vote in the count, though this one's syncs work.

**Why it is not fixed.** No fix was tried. The leader is told that a disk gives errors, and not which calls do. Counting such a node would call shards serving whose syncs hang, which is the worse mistake, and
these shards do rest on a log that could not be replayed. Undoing X35 would count that log as a copy again. The trouble no longer says that the disk "takes no writes".

**Test.** `test_shards_that_take_writes_count_as_serving_though_a_member_can_not_read_its_log` is expected to fail.
