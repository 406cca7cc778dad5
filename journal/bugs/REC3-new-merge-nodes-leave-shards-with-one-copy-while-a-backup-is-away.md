# REC3: New merge nodes leave shards with one copy while a backup is away

Area: control. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** Two merge nodes were added while a dead backup was awaited. For 16 s or more, status counted 6 of 32 shards as having one copy. Reads stayed right.

**Cause.** The balance moves a merger that is its shard's second copy. `Count` in `copy_count.cc` leaves out the former merger, though that still has the old files.

**A fix, not yet tried.** Move no shard for balance while it awaits a holder.

**Test.** `test_new_merge_nodes_leave_two_copies_while_a_backup_is_away` in `tests/known/test_copies.py`.
