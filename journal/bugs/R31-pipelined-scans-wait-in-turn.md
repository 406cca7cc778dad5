# R31. Pipelined scans each wait their own 6 s

**Still open.** No fix has been tried.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. While some shards had no owner, a client pipelined five scans across shards and a `GET` of a
sound slot. The scans failed after 6, 12, 18, 24 and 30 s, and the `GET` was answered after 30 s.

**Cause.** Each such scan is a barrier in its pipeline (`src/resp/pipeline.cc`), and its deadline starts only when it
runs (`src/scan/gathering.cc`).

**A way to fix it.** Fail the scans that waited behind a failed one, while its obstacle stands. `SCAN` and `DBSIZE` are
barriers too.

**Test.** `test_pipelined_scans_end_within_the_time_of_one`, in `tests/known/test_scans.py`. It is expected to fail.
