# D30. A former holder that returned was released, though it had its zone's only copy

Area: storage. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [O60](O60-a-former-holder-deleted-the-last-copy.md). The fault is older than that fix.

**How it showed.** The second zone's only holder was replaced while it was down. Its successor later lost its disk, and was copying anew when the old one was started. That one got half of the shards back, and
deleted its files of the others. When the first zone was lost, so were 6,002 of 12,000 keys.

**Cause.** O60's fix asked for whole holders on two machines, and left out the zones that dropping a source asks for.

**Fix.** Both now use one rule, `AreEnoughCopies`. A node that asks also stays while it is the only second zone.

**Test.** `LastCopyInASecondZone.OutlastsItsReturnWhileItsSuccessorCopiesAnew`. The tester's case passes on real processes.

**Cost.** A former holder keeps its files until the second zone's holder is whole.
