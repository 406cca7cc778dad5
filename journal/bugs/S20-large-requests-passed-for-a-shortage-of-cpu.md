# S20. A node with few but large requests was taken to be short of CPU

Area: control. Kind: bug. State: fixed.

No answer was wrong, and no request was refused.

**Found by** a model testing what one client can do to a node, which saw a shard move once. Another model then repeated it.

**How it showed.** Sixteen connections kept sending `EXISTS` of 65,536 keys to one shard. Within 5 s the controller logged that the owner "is short of CPU (its event loop runs 8.71 ms late, against 146 us for its peers)",
and took all its shards. The hot one went to the other write node, and back. Four connections that read 30,000 keys or 50 MB at a time also got their shard moved.

**Cause.** A node that is asked to do more is allowed more delay, but that was judged by its requests a second and the bytes that it writes. These were about five requests a second, and wrote nothing. So the node seemed idle, and late.

**Fix.** A node also reports the bytes of its clients' requests and replies, and these earn the same allowance against its peers' as the other two figures.

**Tests.** `Examination.ANodeThatIsLateBecauseItsFewRequestsAreLargeIsNotBlamed`, which also has the node blamed once that load ends, and `Ward.ANodeTellsOfTheBytesOfRequestsAndRepliesThatChangeNothing`. On real processes
no shard then moved in 40 s of those `EXISTS`, nor under the two other loads (one run each, on busy cores).

**Cost.** A node that is both sick and much busier than its peers is found later, as was already so for small requests. A report has one more field, which 0.2.0 ignores.

**What is left.** Work that is long but moves few bytes earns nothing, such as `DBSIZE`, or a scan past many deleted keys. Those were not tried.

**What was set aside.** Counting each key as a read would change what `reads_per_second` means and how shards are weighed, and would miss large values.
