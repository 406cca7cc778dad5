# R28. One large write over a thin link costs its owner its shards

**Still open.** No fix has been tried.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. An owner that could send 40 Mbit/s was given one value of 15 MiB. That write got
`-UNCERTAIN` after 3.3 s, and small writes to its other shards got `-UNCERTAIN` and `-CLUSTERDOWN`. It was named
`slow-link`, and lost all 4 shards.

**Cause.** Every shard's records and the pings share one ordered lane, so all wait behind the value, and the late pings
count as severe (`src/control/nodes/examiner.cc`).

**A way to fix it.** Send large records in pieces that others can pass, and let a write wait while its record makes
progress.

**Test.** `test_a_large_write_over_a_thin_link_costs_its_owner_only_time`, in `tests/known/test_links.py`. It is
expected to fail.
