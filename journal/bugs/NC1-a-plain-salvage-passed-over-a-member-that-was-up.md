# NC1. A plain salvage gave up commits that a member with a hung disk had

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the core. The first fix of [JC5](JC5-a-plain-salvage-waited-for-a-hung-disk.md) caused it, so no release has it.

**How it showed.** Two write nodes acknowledged writes while all else was down. The owner returned on an older image, and the other ran on with a frozen disk. After `tercet salvage`, 60 of 60 keys had their old values.

**Cause.** The salvage went on without a party whose disk could not work, and asked it nothing. We had argued that this assumes no more than if it were down. But the promise is about nodes that are up.

**Fix.** That waiver is removed. We weighed keeping it for a party that has told how far the log committed, which needs no disk. But a member has the last acknowledged writes before it learns that they committed.

**Cost.** The shard waits until the disk works or the node is stopped, and status says so.

**Test.** `SalvageBesideAHungDisk.APlainOneNamesThatMemberAndGoesOnOnceItIsStopped` holds the wait. On real processes the case now refuses reads, and has all 60 new values once the disk works.

**Seen to fail** at a999a71e in a build in which a member with a hung disk is waived.
