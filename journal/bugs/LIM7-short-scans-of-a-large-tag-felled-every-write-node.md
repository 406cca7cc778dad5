# LIM7. Short scans of a tag with over 512 fresh keys stopped every write node in turn

Area: speed. Kind: bug. State: fixed.

**Found by** a tester (a model). 300 connections each pipelined 500 `PREFIX {t} LIMIT 1` of a tag with 1,000 keys in the
memtable. Loops stood still for up to 9 s, and nine of ten scans got `-CLUSTERDOWN`.

**Cause.** Each scan walked the tag until it proved too large for the index, and then filtered and sorted the unsorted writes for
itself. Those were too few to be sorted for all. Scans were sliced only within 50 ms of a flush, and a long turn flushes nothing.

**Fix.** A memtable remembers its large tags. It counts what scans have filtered, and sorts for all once that is four times its
size. Scans keep to [the turn's budget](../long-turns.md), with or without writes.

**Tests.** `Memtable.ManyScansOfALargeTagShareOneSort` and `ScanSlices.EndALongTurnThoughNothingIsWritten`. The tester's case
serves 1.2 million scans with no error, and no stall over 0.04 s.

**Cost.** A memtable that is scanned often is sorted more often, on a worker.
