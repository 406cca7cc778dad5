# R41. A healed partition passes for a slow link

**Still open.** No fix has been tried.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. A write node was cut off for 6 s. Once healed, it was named `slow-link` for 27 s, and had
its share back only then. After a freeze of 6 s it had its share within a second.

**Cause.** Lost pings count as 500 ms (`src/roles/checkup.cc`), and fill the first reports after the return. One such
report is enough to cut everything (`src/control/nodes/examiner.cc`).

**A way to fix it.** Ignore readings of a link from the time of an outage, but still judge a link that flaps.

**Test.** `test_a_node_is_not_called_slow_after_its_partition_has_healed`, in `tests/known/test_links.py`. It is
expected to fail.
