# H26. A node with no byte free can't start

**Still open.** No fix has been tried.

**Found by** a model testing the log and the control plane.

**How it showed** in 0.2.0. After a power cut, one of two backups had a completely full disk, and exited because it
could not write `node/identity.new`. Half the shards waited for it.

**Cause.** A start must write a new file, and a seal needs a write to the log. The reserve is only a threshold, which
other programs can use up.

**A way to fix it.** Hold some of the reserve as a real file, and give that and the spare files up when a start or a
seal meets a full disk.

**Test.** `test_shards_serve_after_a_power_cut_though_a_member_has_no_byte_free`, in `tests/known/test_full_disks.py`.
It is expected to fail.
