# TOOL4: Later range deletions make a rollback fall behind for good

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), in release 0.6.0.

**How it shows.** Beside 84 trims a second of a queue with 80,000 of the period's keys, a rollback had put back nothing after 130 s.

**Cause.** For each range, it scanned the period's keys in it, and wrote a tombstone for each again. The work was the product of ranges and keys.

**Fix.** `LaterWrites` merges the ranges in memory, and looks each key up there. If they outgrow a shard's room, one pass over the period's keys replaces them all.

**What it costs.** Up to 32 MiB more memory.

**Test.** `test_many_later_ranges_over_many_keys_do_not_hold_it_up`.
