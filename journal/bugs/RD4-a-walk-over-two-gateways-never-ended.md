# RD4. A walk over two gateways went round for ever

Area: scans. Kind: bug. State: fixed.

**Found by** a model acting as tester. A pool took three connections to two gateways in turn. After 5,000 pages the walk had given 200 of 4,000 keys, and no error.

**Cause.** One known cursor cleared the count of fresh starts, though the next start undid that page too. Our test of [GC1](GC1-GC2-walks-that-never-ended-or-ended-early.md) asserted that.

**Fix.** Only reaching a later shard clears it. So a walk ends or gets an error.

**A bug of the fix.** The next tester found that three reloads within one shard now failed a walk (FG7). What tells a circle from reloads is that it comes back. So a process refuses only if it has itself made a walk start that shard again before.

**Cost.** If two walks are in one shard through three reloads, one may still get the error.

**Test.** `Cursors.AWalkThatKeepsChangingItsServerIsRefusedAndDoesNotGoRoundForEver`, `Cursors.AWalkOutlastsAnyNumberOfReloads`. The first fails when a known cursor clears the count, and the second when a process refuses any third start.

**Run again.** The finder's script, on real processes, shows the bug at 72d5279e and not at ce4ff52a.
