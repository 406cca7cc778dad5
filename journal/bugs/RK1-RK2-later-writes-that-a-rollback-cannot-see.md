# RK1, RK2. Later writes that a rollback can't see

Area: tools. Kind: bug. State: fixed.

**Found by** the author of `tercet rollback`, by reasoning.

**RK1.** A mistake deletes a key, and a client later deletes it on purpose. That `DEL` found nothing and logged nothing, so
the rollback brought the key back. `GETDEL`, `DELPREFIX`, `DELRANGE` and `PERSIST` had the same fault.

**RK2.** A client writes the mistake's value again, after the archive's end and before the key is put back. Neither a
read nor a condition could tell that from the mistake, so it was undone.

**Fix.** The log names [writes that change nothing](../rollback.md#writes-that-change-nothing). A key goes back only if
its owner knows that it is [unwritten since the archive's end](../rollback.md#the-last-seconds).

**Tests.** `tests/ops/test_rollback.py`: the cases that end in "again", `test_a_last_write_that_changes_nothing_is_kept`
and `test_a_deletion_of_a_range_keeps_the_keys_that_it_passed_deleted`. `QuietKeys.*`.
