# R45. A node without direct I/O joins, and then stops

**Still open.** No fix has been tried.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. A write node whose folder was on ramfs joined, stopped at its first log write, and stayed in
status as down. Its last line named the cause, and no client got an error.

**Cause.** The first direct open is that of a log segment. A merge node may run for long before it needs one.

**A way to fix it.** Make one direct write when the folder is opened.

**Test.** `test_a_node_without_direct_io_refuses_to_start_or_goes_on`, in `tests/known/test_full_disks.py`. It is
expected to fail.
