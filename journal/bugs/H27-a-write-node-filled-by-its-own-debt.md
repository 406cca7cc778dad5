# H27. A write node that its own debt has filled can't hand over

**Still open.** No fix has been tried.

**Found by** a model testing the log and the control plane.

**How it showed** in 0.2.0. While the merge node was away, new keys filled a write node's disk of 160 MiB. Long after
its return, 86 MiB of debt had not moved, every flush failed for lack of space, and all writes were refused. It depends
on timing: on the present code it showed in two runs of five.

**Cause.** Only a hand-off trims the log, and that needs a flush and a small merge on the same disk. The reserve
(`src/roles/room.cc`) is a sixteenth of the disk, whatever those need. Small disks are the most exposed.

**A way to fix it.** Size the reserve by what the next hand-off must write, and lower the debt limit to what the disk
can drain.

**Test.** `test_a_write_node_that_its_own_log_has_filled_hands_over_and_recovers`, in `tests/known/test_full_disks.py`.
It is expected to fail.
