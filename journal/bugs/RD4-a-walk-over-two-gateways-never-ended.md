# RD4. A walk over two gateways went round for ever

**Found by** a model acting as tester. A pool took three connections to two gateways in turn. After 5,000 pages the walk had given 200 of 4,000 keys, and no error.

**Cause.** One known cursor cleared the count of fresh starts, though the next start undid that page too. Our test of [GC1](GC1-GC2-walks-that-never-ended-or-ended-early.md) asserted that.

**Fix.** Only reaching a later shard clears it. So a walk starts each shard at most three times, and ends or gets an error.

**Cost.** Three restarts of a gateway within one shard of a walk fail it.

**Test.** `Cursors.AWalkThatKeepsChangingItsServerIsRefusedAndDoesNotGoRoundForEver`.
