# RK1, RK2. Later writes that a rollback can't see

Area: tools. Kind: bug. State: open.

**Found by** the author of `tercet rollback`, by reasoning.

**RK1.** A mistake deletes a key, and a client later deletes it on purpose. That `DEL` finds nothing and logs nothing, so
the rollback brings the key back. Logging such deletions would make each a durable write and a tombstone.

**RK2.** A client writes the mistake's value again, after the archive's end and before the key is put back. Neither a
read nor a condition can tell that from the mistake, so it is undone. [The design](../rollback.md#the-last-seconds) has
three cures and their costs. None was built.

Neither happens to `SET ... IFNEWER` or `DELIFNEWER`, which raise the key's version.

**Tests.** `tests/known/test_rollbacks.py`.
