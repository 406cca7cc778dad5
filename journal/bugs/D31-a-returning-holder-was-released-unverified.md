# D31. A former holder that returned was released with no verification, and deleted the only sound copy

**Found by** a model that tried to break the fix of [O60](O60-a-former-holder-deleted-the-last-copy.md). It takes damage to the same file on every present holder, which is more than the promises cover.

**How it showed.** A backup was replaced while it was down. Bytes then changed in the files of both present holders, and nothing read them. The backup returned and deleted its sound files, and the next reads left two shards of four stuck.

**Cause.** The holders had verified their copies when the backup left the sources, however long ago that was.

**Fix.** The commit that a restarted node must wait for now also lists it among the sources again. It so leaves as any former holder does, once the others have read their copies.

**Test.** `RestartedFormerHolder.OutlastsDamageThatNobodyHasRead`. The tester's case passes on real processes.

**Cost.** When a replaced node returns, the holders of its former shards read them once, at the rate of copying, before it gives its room back.

**What is left.** A node that was only cut off or paused is released without a new verification. The steward can't tell it from one that it has just dropped.
