# H15. A merge node that could take no file kept its shards for ever

**Found by** a model testing outages of the tree.

**How it showed.** One of two merge nodes ran out of inodes, or got no packet over 1,500 bytes. After 55 s writes still got `-OVERLOADED` while the other was idle, and status said `Healthy`.

**Cause.** A merger said that it held hand-offs back only while it had not admitted them. Failed pulls were only counted, and the probes make no file and send few bytes.

**Fix.** A lack of inodes is now [an error of the disk](D6-disk-errors-were-told-to-nobody.md). And a merger that has twice in a row got nothing of an offered file counts as holding hand-offs back, so it sheds shards as `slow-merges`.
That does not apply while it suspects the owner: a dead owner whose shard is stuck would otherwise drive all shards off a sound merge node.

**Test.** `FailingDisk.AMergeNodeThatCanMakeNoFileIsNamedAndLosesItsShards`, `Pulling.AMergerThatCanNotGetAnOfferedRunSaysThatItHoldsHandOffsBack`.

**Cost.** If it is the owner's link that drops large packets, its mergers are blamed, and shards move in vain. Not measured.

**What is left.** A backup that gets no large packets is not judged in this way.
