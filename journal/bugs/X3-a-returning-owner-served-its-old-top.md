# X3. After a plain salvage, a returning owner served dropped values over newer ones

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** As in [W6](W6-a-backup-forked-after-a-plain-salvage.md), but the old owner was only cut off. It first heard of the shard again while that was changing hands, got it back, and served the dropped values of 20 keys that had been written since.

**Cause.** A write node keeps its top while a change of owner is under way, and that top had W6's fault. This is also the only way for a write node to hold a dropped tail: write nodes never follow a log without a vote.

**Fix.** W6's. A write node now checks its top whenever it joins an epoch, whoever owns that.

**Test.** `OldImages.AnOwnerThatRanThroughoutDoesNotServeItsOldTop`.

**What failed.** At first the check ran only when the owner began to serve. By then the feed has applied the new epoch's first records, so every change of epoch looked like a fork and rebuilt the top: 155 rebuilds in 20 seeds, against 1.
No answer was wrong, and only `LongRebuild.ReplaysNoLog` noticed.

**Cost.** None beyond W6's.
