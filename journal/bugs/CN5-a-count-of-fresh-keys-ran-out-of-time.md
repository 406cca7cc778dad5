# CN5. A count of a million fresh keys of one tag ran out of time

Area: scans. Kind: bug. State: fixed.

**Found by** a tester (a model). `COUNTPREFIX` of a million keys that were still in memtables got `-OVERLOADED` after 12 s.

**Cause.** Not that of [LIM7](LIM7-short-scans-of-a-large-tag-felled-every-write-node.md), as was first thought. A step of 64 KiB
gives about 400 keys. But it merged 2,048 entries of the memtables on the loop, gave up, and merged 8,192 on a worker.

**Fix.** The merge ends once it has filled the step, and that needs no worker. The tester's count takes 0.8 s.

**Test.** `Memtable.AStepMergesNoMoreOfSeveralThanItCanGive`.

**Cost.** None.
