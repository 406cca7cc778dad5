# X13. `remove` of a stopped node let the only sound copy go

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the core, as it tried to break the fix of [Y4](Y4-remove-deleted-the-only-sound-copy.md).

**How it showed.** One file had rotted on two of a shard's three holders. The third was stopped and removed. `remove` ended in 0.5 s, the disk was erased, and 249 of 1,000 keys were unreadable.

**Cause.** A running node keeps its files until its steward releases it, and `remove` waits for that. For a node that is down it asked only whether the other holders were whole, and the controller never heard of their audit.

**Fix.** Each shard's report lists the former holders that its manifest still names, and a node among them is still needed. So both paths now wait for the same release.

**Test.** `Removal.ADownNodeIsNotForgottenBeforeTheOtherCopiesAreVerified`, which loses keys without the fix.

**Cost.** Removing a dead holder waits until the others have read their copies once. One field in a report; an owner of 0.2.0 leaves it out, and is believed as before.

**What failed.** A first test damaged the files behind the page cache, and the two holders repaired each other from their cached pages. Another held the audit back by failing opens, which made both nodes sick.
