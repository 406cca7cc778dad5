# R16. The end of a partition gives `-OVERLOADED`

Area: control. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. With no controller, a lightly loaded owner was cut off from its holders for about 1.5 s at a
time. About one in 100 of the reads that failed were told that the holders could not keep up.

**Cause.** A holder counts as busy if it is not suspected at the instant of the deadline (`src/deep/read/remote_reader.cc`).
S9 is the opposite mistake in the same place.

**Fix.** A silent holder counts as busy only if it was never suspected during the read, and was heard in the later half of it (`Peers::InTouchSince`). The second
condition is for a `suspect_after` that is longer than `request_timeout`. A busy holder is heard, since it answers each repeat of a read with "under way".

**Test.** `Reads.ThoseThatAPartitionStopsAreNotCalledOverloadedAsItEnds`.

**Cost.** None.
