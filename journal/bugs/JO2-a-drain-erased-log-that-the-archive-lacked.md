# JO2: A drain erased log that the archive lacked

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** The place was away, and three nodes were replaced in turn. Each `remove` succeeded, and all 131 s of the outage were a hole.

**Cause.** Held log does not move to a log's new members, and a drained node erased its copy after 30 s.

**Fix.** The drain of a live write node or backup ends only when the archive has passed the time at which the node gave up its last shard. The command says so meanwhile.

**Other ways.** Our fix of [K36](K36-a-purge-left-a-hole-in-the-archive.md) left drains alone, since other members hold the same records. That is true only of the first two.

**Cost.** A drain lasts as long as an outage of the place, unless the archive or the node is stopped. It does not wait if no backup would be left, since nothing could end that wait.

**Test.** `Archive.ADrainWaitsUntil*`.

**Seen to fail** at a999a71e in a build in which a drain ignores the lag.
