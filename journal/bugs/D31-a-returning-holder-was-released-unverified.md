# D31. A former holder that returned was released with no verification, and deleted the only sound copy

Area: storage. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [O60](O60-a-former-holder-deleted-the-last-copy.md). It takes damage to the same file on every present holder, which is more than the promises cover.

**How it showed.** A backup was replaced while it was down. Bytes then changed in the files of both present holders, and nothing read them. The backup returned and deleted its sound files, and the next reads left two shards of four stuck.

**Cause.** The holders had verified their copies when the backup left the sources, however long ago that was.

**Fix.** The commit that a restarted node must wait for now also lists it among the sources again. It so leaves as any former holder does, once the others have read their copies.
A node that was only cut off or paused is listed again too: a steward releases only a node that it has itself dropped in the last 10 s.

**What failed.** The first fix covered only restarts. A node that came back from a partition still deleted its files, even if both holders had just lost their disks and the owner had yet to miss them.

**Tests.** `FormerHolder.OutlastsDamageThatNobodyHasRead` and `KeepsItsFilesWhileItsSuccessorsAreDown`, for a node that was killed and one that was cut off. The tester's case passes on real processes.
Four `Race.*` tests demanded that a merger which wakes leaves the manifest as it was. They now demand the same manifest, exactly two versions later.

**Cost.** When a replaced node returns, the holders of its former shards read them once, at the rate of copying, before it gives its room back. They also do if the epoch changes in the second between a node's being dropped and its asking.
