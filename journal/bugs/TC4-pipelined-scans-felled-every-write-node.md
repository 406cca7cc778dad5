# Pipelines of `PREFIX` felled every write node in turn

Area: scans. Kind: bug. State: fixed.

**Found by** a model that tested the core of 0.4.0. **Fixed.**

**How it showed.** 30 to 100 clients each sent 1,000 scans of one deep key in one shard. All three write nodes were found down, and up to 85% of the scans failed.

**Cause.** Nothing bounded a shard's open scans, and each new one passed over all the others.

**Fix.** A shard reads 256 small ranges at once. The rest wait in line until their deadline, as large reads already did.
Letting each scan unlink itself would have left the same square in the work for each record.

**Cost.** 256 scans that wait for a slow holder hold up their shard's other scans.

**Test.** `test_many_pipelines_of_ranges_cost_no_more_together_than_in_turn`.
