# RO2: A source shard that was down kept a standby from following the salvaged ones

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** A salvage freed 4 of 8 shards, and 2 stayed stuck. The standby got none of the 4's later writes, though they were archived. When the source was lost, `promote --take-over` never ended, and `--now` lost them.

**Cause.** After a hole a shard is loaded again, and that needed a later second that every shard of the archive has.

**Fix.** It needs only one that its own sources have. The follower waits ten seconds for a common one, so that after a usual hole all shards are still loaded together. A follower that starts meanwhile goes on with the second that was begun.

**What is left.** In a standby with fewer shards, a salvaged source may share its target with one that is down. No second has both, so that target waits, and a take-over is refused ([SA6](SA6-an-uneven-take-over-hung.md)). A new standby with the source's number of shards gets those writes. An export or a plain restore still needs a second of all shards.

**Tests.** `LaggingSource.*`, which fail in a build whose follower never loads a shard alone.
