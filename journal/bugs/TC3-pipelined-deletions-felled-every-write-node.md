# Pipelines of `DELPREFIX` felled every write node in turn

Area: scans. Kind: bug. State: fixed.

**Found by** a model that tested the core of 0.4.0. **Fixed.**

**How it showed.** 20 to 100 clients each sent 1,000 deletions of one key. All three write nodes were found down, and up to 98% of the commands got `-UNCERTAIN`.

**Cause.** Two kinds of work grew with the square. Each commit visited every waiting write. And each deletion ends a record, and reads all uncommitted ones.

**Fix.** A commit visits only the lookups under way. A shard has at most 128 lookups of ranges, and starts none while 256 records are uncommitted.
A write that waits for that steps into its lane, so it holds no other up. If lookups fail meanwhile, it is refused at its deadline.

**What failed.** We first bounded only the lookups, and the new test passed. The tester's case still felled all three nodes: its keys were in memory, so each lookup ended at once, and the records piled up.
With both bounds it takes 3 s in place of 33.

**Cost.** A shard deletes at most about 256 ranges for each round trip of its log.

**Test.** `test_many_pipelines_of_ranges_cost_no_more_together_than_in_turn`, with the keys in memory and in deep files. On 0.4.0 the latter took nine times the work.
