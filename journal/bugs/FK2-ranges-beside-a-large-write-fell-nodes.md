# Many ranges beside a large write in them get nodes found down (FK2, FK3)

**Found by** a model that tried to break the fixes of [TC3](TC3-pipelined-deletions-felled-every-write-node.md) and [TC4](TC4-pipelined-scans-felled-every-write-node.md). **Still open.** Every command was answered rightly.

**How it shows.** Eight clients pipeline 64 `DELPREFIX` or `PREFIX` each, while another writes 60,000 keys under that prefix with one `MSET` a second. On a very busy machine, write nodes were found down in 6 of 6 runs.

**Cause,** by reading. Those fixes bound the ranges under way, and not their work. Each visits every key of a record, in one turn of the loop, and a deletion's lookup also copies them.

**Fix left to try.** None was tried. Cut a lookup's range after as many keys as it asked for, and end the watches when their number times a record's keys passes a bound.

**Test.** `test_ranges_beside_a_large_write_in_them_fell_no_node` is expected to fail.
