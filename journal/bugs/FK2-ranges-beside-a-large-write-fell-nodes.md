# Many ranges beside a large write in them get nodes found down (FK2, FK3)

Area: scans. Kind: bug. State: fixed.

**Found by** a model that tried to break the fixes of [TC3](TC3-pipelined-deletions-felled-every-write-node.md) and [TC4](TC4-pipelined-scans-felled-every-write-node.md). **Fixed.** Every command was answered rightly.

**How it shows.** Eight clients pipeline 64 `DELPREFIX` or `PREFIX` each, while another writes 60,000 keys under that prefix with one `MSET` a second. On a very busy machine, write nodes were found down in 6 of 6 runs.

**Cause,** by reading. Those fixes bound the ranges under way, and not their work. Each visits every key of a record, in one turn of the loop, and a deletion's lookup also copies them.

**Fix.** A record's keys are sorted once, and each range finds its part by a binary search. It then takes a bounded number of them:

- A deletion's lookup keeps twice as many written keys as it asked for, and its range ends there. If that leaves too few live ones, it looks again with twice the limit, as it did before.
- The watches of scans together take note of 16,384 keys of a record. Each ends where its share does, so it learns less, and nothing false.

The tester's scripts, run once each with a load average of about 120:

| Command | Nodes found down before | After | Peak memory before | After |
|---|---|---|---|---|
| `DELPREFIX` | 4 | 0 | 597 MiB | 164 MiB |
| `PREFIX` | 3 | 0 | 101 MiB | 73 MiB |

**Set aside.** A cap with no sort would still compare 60,000 keys with each of 128 ranges. Ending all watches at a large record would let a busy writer undo what scans have learnt, which is [H25](H25-X1-scans-behind-remembered-deletions.md).

**Cost.** One sort of each record that commits while a deletion looks up its range, or over eight scans watch theirs. Not measured.

**Tests.** `RangeRows.KeepOnlyTheFirstKeysOfALargeWrite`, `RangeDeletion.TakesTheFirstKeys*`, `DeadRanges.ManyWatchesTakeFewKeysOfALargeBatchAndHideNone`.
