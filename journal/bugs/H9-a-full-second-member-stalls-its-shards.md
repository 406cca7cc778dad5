# H9. A second log member with a full disk stalls its shards

**Still open.** No fix has been tried.

**Found by** a model testing the log and the control plane.

**How it showed** in 0.2.0. The backup of a two-member log filled up. Reads and writes got a `-CLUSTERDOWN` that named
no disk. When a backup with room arrived, the stall lasted up to 32 s more. If one is up beforehand, the vote does move.

**Cause.** The full node is proposed again (`src/control/placement/staffing.cc`), and can't sync the record that opens
the epoch. A better member is no reason to replace a proposal before it times out. The owner's budget knows only its own
disk.

**A way to fix it.** Replace a proposal at once when a member that it needs can't sync and another could. Otherwise keep
the epoch, serve reads, and refuse writes with `-OVERLOADED`.

**Test.** `test_a_second_member_with_a_full_disk_loses_its_vote_to_a_node_with_room` and
`test_a_second_member_with_a_full_disk_makes_for_a_clear_refusal`, in `tests/known/test_full_disks.py`. They are
expected to fail.
