# RD1. A walk missed keys after a switch to fewer shards

Area: scans. Kind: bug. State: fixed.

**Found by** a model acting as tester. From 16 shards to 8, a `SCAN` walk ended with no error and missed 2,701 of 8,000 keys.

**Cause.** A cursor held a shard's number, which the new gateway read by the new count.

**Fix.** It holds the shard's first slot. Release 0.4.0 would take that for a shard's number and skip ahead, so cursors have a new mark, and each release starts the other's walks from the beginning.

**Cost.** A walk that spans the upgrade of its gateway repeats all its keys.

**Test.** `Cursors.AWalkSkipsNoSlotWhenTheNumberOfShardsChanges`. It fails when a cursor holds the shard's number again.

**Run again.** The finder's script, on real processes, shows the bug at 72d5279e and not at ce4ff52a.
