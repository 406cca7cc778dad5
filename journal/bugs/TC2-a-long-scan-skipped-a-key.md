# A long scan skipped a key of its snapshot

Area: scans. Kind: bug. State: fixed.

**Found by** a model that tested the core of 0.4.0, from a lead. **Fixed.**

**How it showed.** `MULTI; SET old gone PX 1; SET new token; EXEC` leaves no moment without one of the keys, yet 12 of 12 long scans returned neither. It took no fault.

**Cause.** A scan skips ranges that later scans found dead, unless something was deleted there since it began. Only tombstones and stamps of time counted as deletions.
A value that waited, and committed after its own deadline, killed its key with neither.

**Fix.** A write with a deadline counts as a deletion too. Setting relative deadlines in the shard hides this trigger, but an absolute one can still pass while its write waits.

**Cost.** Such writes keep an older scan from skipping, as the next stamp would have done anyway.

**Test.** `DeadRanges.AnEarlierScanDoesNotSkipAKeyThatWasOverwrittenWithAnExpiredValue`.
