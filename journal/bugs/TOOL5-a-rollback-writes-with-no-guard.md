# TOOL5: A rollback whose user lacks +multi writes with no guard

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), in release 0.6.0.

**How it shows.** The command failed with `NOPERM` and "Keys put back: 0", but had undone 157 to 180 of 3,000 later writes.

**Cause.** `MULTI`, the write and `EXEC UNWRITTEN` are pipelined. Behind a refused `MULTI` the write ran by itself, and its `OK` was taken for `QUEUED`. `Track` had met the same refusal before, and ignored it.

**Fix.** `Track` fails on an error that will not pass, and no key is written after such an error in its reads, which are a transaction too. A right that was withdrawn between a batch's reads and its writes could still let that batch run unguarded, until [CN7](CN7-a-denied-multi-lets-its-writes-run-one-by-one.md) was fixed. At a gateway of 0.6.0 it still can, and the command then stops and says how many keys that were. The rollback, `delete` and `import --redis` now also say how many writes had no answer, and a reply of the wrong form counts as none.

**Test.** `test_it_obeys_users_and_tls`, and `tests/ops/test_spoiled_replies.py`, which refuses, cuts off and empties each reply of each tool in turn.
