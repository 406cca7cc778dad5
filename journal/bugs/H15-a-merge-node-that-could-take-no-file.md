# H15. A merge node that could take no file kept its shards for ever

Area: storage. Kind: bug. State: fixed in part.

**Found by** a model testing outages of the tree.

**How it showed.** One of two merge nodes ran out of inodes, or got no packet over 1,500 bytes. After 55 s writes still got `-OVERLOADED` while the other was idle, and status said `Healthy`.

**Cause.** A merger said that it held hand-offs back only while it had not admitted them. Failed pulls were only counted, and the probes make no file and send few bytes.

**Fix.** A lack of inodes is now [an error of the disk](D6-disk-errors-were-told-to-nobody.md). And a merger that has twice in a row got nothing of an offered file counts as holding hand-offs back, so it sheds shards as `slow-merges`.
That does not apply while it suspects the owner: a dead owner whose shard is stuck would otherwise drive all shards off a sound merge node.

**Test.** `FailingDisk.AMergeNodeThatCanMakeNoFileIsNamedAndLosesItsShards`, `Pulling.AMergerThatCanNotGetAnOfferedRunSaysThatItHoldsHandOffsBack`.

**Cost.** If it is the owner's link that drops large packets, its mergers are blamed, and shards move in vain. Not measured.

## A backup that gets no large packets

It was not judged at all, so a new backup behind a wrong MTU kept shards that it could never copy.

**Fix.** A backup that lacks more bytes than it has, and gets none for 20 s, loses all its files as `slow-link`. It must be all: a shard that is being copied leaves only a node with no share (`Round::Rescues`).
It is excused while another holder is down, ails or lacks most of its files too, or a merge node lacks any. So neither a bad source nor a lost file costs one backup after another its files. The rule reads only what nodes have always reported.

**Tests.** `UnfedBackup.*`, whose first case fails with the rule switched off, and `test_large_packets.py`, whose scene was the expected failure.

**Cost.** A wrong verdict at most doubles the copying that was due. A backup that stays unmended is given an eighth of a share again, at growing intervals.

**A wrong verdict was tried for** in the simulator, at the lowest `copy_bytes_per_second`. One or four new backups copied 40 MiB in 1 or 64 shards, with and without writes, and none was named in 90 s. Chunks shrink with the rate, and each counts as progress.

**What is left.** A backup that has most of its files is not judged, since one stale manifest could then move terabytes. Nor are two that fail together. The expected failure in `tests/known/test_real_outages.py` now takes only one file away.
