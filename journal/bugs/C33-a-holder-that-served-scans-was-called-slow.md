# C33. A holder that served one hot shard's scans was taken to be short of CPU

Area: scans. Kind: bug. State: fixed.

No answer was wrong, and no request was refused.

**Found by** a model that tried to break the fix of [S20](S20-large-requests-passed-for-a-shortage-of-cpu.md).

**How it showed.** For 25 s, 64 connections sent `SCAN` with a pattern that matched nothing, over 200,000 deep keys. A merge node lost its duties, as its loop ran 2.1 ms late against 83 µs for its peers.

**Cause.** A busy node is allowed more delay, but the reads that a holder answers for owners counted as no work.

**Fix.** Their bytes count with those of clients' requests and replies. The tester's case then passed in two runs of two.

**Test.** `Ward.AHolderTellsOfTheBytesThatItReadsForOwners`.

**Cost.** A holder that is both sick and much busier than its peers is found later.
