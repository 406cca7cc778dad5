# R27. A backup's thin link costs sound write nodes their shards

**Still open.** No fix has been tried.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. One of three backups got 10 Mbit/s, under 15,000 writes/s, and went down and up for 40 s. In
each run a sound write node fell from 21 shards to between 0 and 7 for some seconds, with no ailment in status.

**Cause.** A broken link counts against both ends (`src/control/nodes/detector.cc`). An owner that can't reach one
backup then loses its shards at once, to one that still can.

**A way to fix it.** Blame only the end that is already slow or shaky, and do not move an owner for a backup that it can
do without.

**Test.** `test_a_backup_with_a_thin_link_costs_no_write_node_its_shards`, in `tests/known/test_links.py`. It is
expected to fail.
