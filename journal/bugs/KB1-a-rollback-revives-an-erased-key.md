# KB1: A rollback brings back a key that tercet delete has covered

Area: tools. Kind: bug. State: fixed.

**Found by** a model that listed the known bugs of release 0.6.0.

**How it shows.** A mistake deletes a key, an operator erases its prefix with `tercet delete`, and a rollback then brings the key back. After `DELPREFIX` it stayed gone.

**Cause.** The command sends `DEL` only for the keys that it finds, so the log had no trace of the absent ones.

**Fix.** It first sends `WILLDEL` for each slot in which keys may fit. The owner logs a no-op with the slot and the pattern, and stops vouching for the keys that fit. A rollback leaves those of them that are absent (at first it left all: [TB3](TB3-a-failed-deletion-hinders-a-rollback.md)). [The decisions](../tools-and-later-orders.md) have the options.

**What it costs.** A deletion whose prefix has no whole tag begins with 16,384 small writes. While a gateway or an owner runs 0.6.0, the command warns and goes on as before. A rollback of 0.6.0 reads the no-op as an empty range.

**Test.** `test_a_deletion_by_pattern_keeps_exactly_the_absent_keys_that_it_covered_deleted`, and `QuietKeys.APatternEndsExactlyTheKeysOfItsSlotThatFitIt`.
