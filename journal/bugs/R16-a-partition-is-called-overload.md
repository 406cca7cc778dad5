# R16. The end of a partition gives `-OVERLOADED`

**Still open.** No fix has been tried.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. With no controller, a lightly loaded owner was cut off from its holders for about 1.5 s at a
time. About one in 100 of the reads that failed were told that the holders could not keep up.

**Cause.** A holder counts as busy if it is not suspected at the instant of the deadline (`src/deep/remote_reader.cc`).
S9 is the opposite mistake in the same place.

**A way to fix it.** Ask whether it was suspected at any time during the read.

**Test.** `test_reads_that_a_partition_stops_are_not_called_overloaded`, in `tests/known/test_links.py`. It is expected
to fail.
