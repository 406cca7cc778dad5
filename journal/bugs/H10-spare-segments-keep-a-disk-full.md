# H10. Spare log segments keep a full disk full

**Still open.** No fix has been tried.

**Found by** a model testing the log and the control plane.

**How it showed** in 0.2.0. While the merge node was away, log filled a write node's disk of 320 MiB. Everything was
then handed over. After 30 s the log still took 304 MiB for a debt of 5 KiB, and every write was refused.

**Cause.** `src/log/wal.cc` keeps at least six spare segments whatever the free space, and `src/roles/room.cc` counts
them as used.

**A way to fix it.** Remove spares while the disk is near its reserve. Backups have the same log, and
`src/store/spares.cc` keeps spare files too.

**Test.** `test_a_write_node_gives_up_its_spare_segments_when_its_disk_is_full`, in `tests/known/test_full_disks.py`. It
is expected to fail.
