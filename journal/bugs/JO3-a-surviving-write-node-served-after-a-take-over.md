# JO3: A write node that outlived its site served after a take-over

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** A site lost its network, or all machines but one, and its standby took over. When it came back, it acknowledged up to 809 writes before it found the fence.

**Cause.** Writes waited for a look at the place only after a start or a pause of their own process.

**Fix.** They also wait after 4 s in which no backup has answered and no member has confirmed any of the node's epochs. A take-over waits for ten.

**Other ways.** To wait whenever the last look is old would stop all writes when only the backups fail. A site that goes on serving without them is the limit of [KN2](KN2-two-sites-took-writes.md). Commits are no sign of life, since an idle log has none while the time is unknown.

**Cost.** After such an outage, writes wait for a backup, for ten seconds at most. While no backup answers, each shard asks for one confirmation a second.

**Tests.** `Promotion.ASourceWhoseNetworkReturns*`, `Promotion.AWriteNodeThatOutlivedItsSite*`, `SourceWithNoBackup.*`.

**Seen to fail** at a999a71e in a build in which a time out of touch raises no doubt (the two of `Promotion`).
