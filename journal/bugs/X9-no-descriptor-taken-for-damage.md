# X9. A passing lack of descriptors was taken for damage, and stopped the node

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** A backup could open no file for 4 s during a scrub. It logged that a sound segment was damaged, tried to begin a new one, and exited.

**Cause.** A failed open counted as a bad checksum, in the scrub and in every read of records. A failed open of the next segment halted the process.

**Fix.** `EMFILE` and `ENFILE` have their own code. The scrub repeats its step, a read returns what it has and blames no record, and the writer tries again after 100 ms, as for a full disk.
It remembers a spare that it has already renamed, which a retry would have missed.

**Test.** `LogDisk.ALackOfDescriptorsIsNoDamageAndOnlyDelaysTheNextSegment`.

**Cost.** None. Any other failure to open a segment still counts as damage, so that the records are fetched again.
